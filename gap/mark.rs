#[allow(unused_macros)]
macro_rules! mark {
    ($($t:tt)*) => {{
        use std::io::Write as _;
        static F: std::sync::OnceLock<Option<std::fs::File>> = std::sync::OnceLock::new();
        let at = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        if let Some(mut f) = F.get_or_init(|| std::fs::File::options().append(true).create(true).open(std::env::var_os("GAP_TRACE")?).ok()).as_ref() {
            let _ = f.write_all(format!("{at:.5} {} {}\n", std::process::id(), format_args!($($t)*)).as_bytes());
        }
    }};
}
#[allow(dead_code)]
fn lampmark(number: usize, tick: u64, age: Option<std::time::Duration>) {
    type L = std::collections::HashMap<usize, (u64, f64, f64)>;
    thread_local!(static LAST: std::cell::RefCell<L> = Default::default());
    let at = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let Some(age) = age else { return };
    LAST.with_borrow_mut(|l| {
        if let Some((t, then, a)) = l.insert(number, (tick, at, age.as_secs_f64())) {
            if at - then > 0.09 { mark!("l.lamp {:.1} {:.1} {:.1} {}", (at - then) * 1e3, a * 1e3, age.as_secs_f64() * 1e3, tick as i64 - t as i64); }
        }
    })
}
