//! Links the program with `channels.ld`, whose lists of sections it fills in.

use std::{env, fs};

const CHANNEL_A: &str = "machine port quorum protocol channel xxhash_rust";
const CHANNEL_B: &str = "machine_b port_b quorum_b protocol_b channel_b twox_hash rustc_apfloat";

/// These `sections` of each crate, in its archive and in the objects that link-time optimisation makes of it.
fn of_crates(crates: &str, sections: &str) -> String {
    let lines = |it| format!("*/lib{it}-*.rlib:*({sections})\n*.{it}-*.rcgu.o({sections})\n");
    crates.split(' ').map(lines).collect()
}

/// The functions of each paragraph of `hot-code.txt` in turn, with their tables. A symbol marks the end of each.
fn hot(crates: &str, channel: &str) -> String {
    let paragraphs = (1..).zip(include_str!("hot-code.txt").split("\n\n"));
    let place = |(number, paragraph): (u8, &str)| {
        let names = paragraph.lines().filter(|line| !line.starts_with('#'));
        let sections: String = names.map(|it| format!(".text.*{it}* .rodata.*{it}* ")).collect();
        let sections = of_crates(crates, &(sections + ".rodata.cst*"));
        format!("{sections}channel_{channel}_hot_{number} = .;\n")
    };
    paragraphs.map(place).collect()
}

fn main() {
    let all = ".text .text.* .rodata .rodata.*";
    let script = include_str!("channels.ld")
        .replace("HOT_OF_A", &hot(CHANNEL_A, "a"))
        .replace("REST_OF_A", &of_crates(CHANNEL_A, all))
        .replace("HOT_OF_B", &hot(CHANNEL_B, "b"))
        .replace("REST_OF_B", &of_crates(CHANNEL_B, all));
    let path = env::var("OUT_DIR").expect("cargo sets it") + "/channels.ld";
    fs::write(&path, script).expect("cargo has made that folder");
    println!("cargo::rerun-if-changed=channels.ld\ncargo::rerun-if-changed=hot-code.txt");
    println!("cargo::rustc-link-arg-bin=lockstep=-T{path}");
}
