//! Links the program with `channels.ld`.

fn main() {
    let dir = std::env::var("CARGO_MANIFEST_DIR").expect("cargo sets it");
    println!("cargo::rerun-if-changed=channels.ld");
    println!("cargo::rustc-link-arg-bins=-T{dir}/channels.ld");
}
