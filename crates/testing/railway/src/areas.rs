//! Divides a railway into areas of neighbouring sections.
//!
//! Each telegram that crosses a boundary becomes a link, which falls to the telegram of an occupied section. The signal
//! that hears it protects the boundary, and is Red while the link is not valid. Each area has three hosts.

use crate::Railway;
use crate::country::HOSTS_BANNER;
use crate::text::Controller;
use crate::topology::Links;
use std::fmt::Write;
use std::ops::Range;

const HOSTS: [char; 3] = ['a', 'b', 'c'];
/// No telegram has this code, so the code's link has no trains, and its flag is false only while that link is down.
const NO_CODE: u32 = 65_521;
/// Each has a byte of its hosts' loopback addresses.
pub const MAX_AREAS: usize = 250;

/// Part number `part` of so many even `parts`.
fn share(all: Range<usize>, part: usize, parts: usize) -> Range<usize> {
    all.start + all.len() * part / parts..all.start + all.len() * (part + 1) / parts
}

pub fn divide(railway: &mut Railway, heard: &Links, areas: usize) {
    let (sections, mut links, mut hosts) =
        (&mut railway.model.controllers, String::new(), String::new());
    railway.safe_values = railway.safe_values.replace('\n', ",\n").replacen(",\n", ",valid\n", 1);
    for area in 0..areas {
        let own = share(0..sections.len(), area, areas);
        for listener in own.clone() {
            for &speaker in heard.0[listener].keys().filter(|it| !own.contains(it)) {
                let output = format!("telegram_{speaker}");
                sections[speaker].expose(&output);
                let section = &mut sections[listener];
                let input = section.input(format!("beyond_{listener}_{speaker}"), "Telegram");
                let flag = section.input(format!("linked_{listener}_{speaker}"), "bool");
                for end in [',', ')'] {
                    section.edit(&format!("{output}{end}"), &format!("{input}{end}"));
                }
                let signal = format!("Signal(occupied_{listener}, ");
                section.edit(&signal, &format!("{signal}{flag} and "));
                links += &format!("{output},{input}\n");
                railway.safe_values += &format!(
                    "{input}.authority,0,\n{input}.train,true,\n{input}.code,{NO_CODE},{flag}\n"
                );
            }
        }
        write_hosts(&mut hosts, (area + 1, areas), &sections[own]);
    }
    railway.links = Some(format!("output,input\n{links}"));
    railway.deployment = Some(format!(
        "{HOSTS_BANNER}, all on loopback. Give each its own address.\nstandby = true\nhost = [\n{hosts}]\n"
    ));
}

fn write_hosts(out: &mut String, (number, areas): (usize, usize), sections: &[Controller]) {
    let area = format!("a{number:0digits$}", digits = areas.to_string().len());
    for (at, letter) in HOSTS.into_iter().enumerate() {
        let held = &sections[share(0..sections.len(), at, HOSTS.len())];
        let range = held
            .first()
            .zip(held.last())
            .map(|(first, last)| format!("\"{}..{}\"", first.name, last.name));
        writeln!(
            out,
            r#"  {{ name = "{area}{letter}", area = "{area}", address = "127.0.{number}.{}", controllers = [{}] }},"#,
            at + 1,
            range.unwrap_or_default()
        )
        .expect("a string takes any text");
    }
}
