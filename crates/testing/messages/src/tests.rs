use super::*;

#[test]
fn no_message_has_changed_without_a_new_protocol_number() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let lines = read_sources(&crates).unwrap();
    for known in [
        "quorum: Epoch",
        "quorum: Holding::take",
        "deploy: HELLO",
        "port: Pen::put",
        "provision: Recipe",
        "planner: Options",
        "protocol: INPUTS_PER_CELL",
    ] {
        assert!(lines.iter().any(|it| it.ends_with(known)), "{known} is no longer found");
    }
    check(&crates).unwrap_or_else(|error| panic!("{error}"));
}

const SOURCE: &str = r#"
    /// A "comment".
    #[derive(Clone, Serialize)] struct Beat { number: u32, pair: Pair }
    type Pair = (u8, u16);
    #[derive(Deserialize)] enum Kind { Near, Far }
    const FLAG: u8 = 1 << SHIFT; const SHIFT: u8 = 3; const PAUSE: u64 = 20;
    const HEADER: &str = "lockstep-plan"; const FORMAT: &str = "ls1.";
    const NEAR: u8 = 5; const FAR: u8 = 6;
    fn put_both(out: &mut Vec<u8>) { out.put(NEAR); out.put(FAR); }
    async fn ask(Path(day): Path<i64>) -> Json<Vec<bool>> { Json(answer(day)) }
    const ROUTE: &str = "/v1/beat";
    impl Link {
        #[inline] fn show(&mut self, out: &mut Vec<u8>) {
            let (got, limit) = self.window();
            if self.is_idle() { return sleep(PAUSE); }
            out.put(got | FLAG); out.put(limit);
            if self.is_wide { self.shown += 1; out.put(self.width); }
        }
        fn take(bytes: &mut &[u8]) -> Option<bool> { let flags = bytes.run(1)?[0]; Some(flags & 4 != 0) }
    }
    fn survey() -> Reply { let age = look(); Packed((age, health())) }
    #[cfg(test)] mod tests { fn sample() { bytes.put(7) } }"#;

fn changed_by(from: &str, to: &str) -> Vec<String> {
    assert!(SOURCE.contains(from));
    let [before, now] = [SOURCE, &SOURCE.replace(from, to)].map(|source| {
        let mut forms = Forms::default();
        forms.read(source, false);
        lines("log", forms)
    });
    changes(&before, &now).into_iter().map(String::from).collect()
}

#[test]
fn each_kind_of_edit_to_a_message_is_noticed() {
    for (from, to, item) in [
        ("number: u32", "number: u64", "Beat"),
        ("number: u32", "#[serde(skip)] number: u32", "Beat"),
        ("(u8, u16)", "(u16, u8)", "Pair"),
        ("Near, Far", "Far, Near", "Kind"),
        ("= 3", "= 4", "SHIFT"),
        ("/v1/beat", "/v1/pulse", "ROUTE"),
        ("put(limit)", "put(limit - got)", "Link::show"),
        ("got | FLAG); out.put(limit", "limit | FLAG); out.put(got", "Link::show"),
        ("if self.is_wide", "if !self.is_wide", "Link::show"),
        ("flags & 4", "flags & 8", "Link::take"),
        ("age, health()", "health(), age", "survey"),
        ("lockstep-plan", "lockstep-run", "HEADER"),
        ("ls1.", "ls2.", "FORMAT"),
        ("Path<i64>", "Path<i8>", "ask"),
        ("Vec<bool>", "Vec<i8>", "ask"),
    ] {
        assert_eq!(changed_by(from, to), [format!("log: {item}")], "{to}");
    }
    let swapped = changed_by("5; const FAR: u8 = 6", "6; const FAR: u8 = 5");
    assert_eq!(swapped, ["log: FAR", "log: NEAR"]);
}

#[test]
fn an_edit_that_changes_no_message_is_not_noticed() {
    for (from, to) in [
        ("comment", "remark"),
        ("= 20", "= 30"),
        ("put(7)", "put(8)"),
        ("pair: Pair", "\npub(crate) pair: Pair,\n"),
        ("Clone, ", "Clone, Debug, "),
        ("struct Beat", "pub struct Pulse"),
        ("#[inline] fn show", "pub fn write"),
        ("limit", "end"),
        ("self.is_idle()", "self.is_idle() || self.is_cut()"),
        ("self.shown += 1;", "let count = self.shown; self.note(count);"),
        ("look()", "look_again()"),
    ] {
        assert_eq!(changed_by(from, to), [""; 0], "{to}");
    }
}
