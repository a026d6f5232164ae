//! No message changes without a new protocol number.
//!
//! `protocol.txt` has the last released protocol's number, and a digest of each of its messages' definitions. While
//! [`port::PROTOCOL`] is that number, the sources must have the same digests. Once the number has been raised, messages
//! may change freely until the next release, at which `scripts/record-protocol` writes the file anew.

use quote::ToTokens;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{env, fs};
use syn::{Attribute, ImplItem, Item, TraitItem};

/// Under `crates/`: all that one process writes for another to read, in cells, datagrams, requests or files.
const SOURCES: [&str; 9] = [
    "core",
    "host",
    "model/trace/src/column.rs",
    "model/reference/src/checkpoint.rs",
    "tools/client",
    "tools/control",
    "tools/deploy",
    "tools/service",
    "tools/supervisor",
];
/// A function with one of these words writes or reads bytes by hand, or chooses the type that they are read as.
const CODING: [&str; 22] = [
    "put",
    "put_byte",
    "put_array",
    "Put",
    "Take",
    "to_wire",
    "from_wire",
    "to_le_bytes",
    "from_le_bytes",
    "to_be_bytes",
    "from_be_bytes",
    "encode",
    "decode",
    "show",
    "show_with_annex",
    "sample",
    "sample_with_annex",
    "postcard",
    "Packed",
    "Json",
    "Serializer",
    "Deserializer",
];

/// By `crate: item`.
type Digests = BTreeMap<String, String>;

/// The tokens of one crate's items, without comments, layout and tests.
#[derive(Default)]
struct Items {
    messages: Vec<(String, String)>,
    /// Constants and other types, which count if a message names them.
    others: Vec<(String, String)>,
}

fn words(tokens: &str) -> impl Iterator<Item = &str> {
    tokens.split(|it: char| !it.is_alphanumeric() && it != '_')
}

fn tokens(item: &impl ToTokens) -> String {
    static COMMENT: std::sync::LazyLock<regex::Regex> = std::sync::LazyLock::new(|| {
        regex::Regex::new(r#"# (! )?\[doc = "(\\.|[^"\\])*"\] ?"#).unwrap()
    });
    COMMENT.replace_all(&item.to_token_stream().to_string(), "").into_owned()
}

fn is_for_tests(attributes: &[Attribute]) -> bool {
    attributes
        .iter()
        .any(|it| it.path().is_ident("cfg") && words(&tokens(it)).any(|it| it == "test"))
}

impl Items {
    fn add_function(&mut self, name: String, function: &impl ToTokens) {
        let tokens = tokens(function);
        // Any other reader of bytes that `Put` has written calls one of these.
        let takes = [". number (", ". number ::", ". byte (", ". array (", ". array ::"];
        if words(&tokens).any(|it| CODING.contains(&it))
            || takes.iter().any(|it| tokens.contains(it))
        {
            self.messages.push((name, tokens));
        }
    }

    fn add_definition(&mut self, name: &syn::Ident, item: &impl ToTokens) {
        let tokens = tokens(item);
        let is_serialized = words(&tokens).any(|it| it == "Serialize" || it == "Deserialize");
        let is_route = tokens.contains("\"/v1/") || tokens.contains("\"/peer/");
        let list = if is_serialized || is_route { &mut self.messages } else { &mut self.others };
        list.push((name.to_string(), tokens));
    }

    fn add(&mut self, item: &Item) {
        match item {
            Item::Struct(it) => self.add_definition(&it.ident, it),
            Item::Enum(it) => self.add_definition(&it.ident, it),
            Item::Type(it) => self.add_definition(&it.ident, it),
            Item::Const(it) if it.ident != "PROTOCOL" || !tokens(it).contains("u32") => {
                self.add_definition(&it.ident, it)
            }
            Item::Fn(it) => self.add_function(it.sig.ident.to_string(), it),
            Item::Macro(it) => self.add_function(format!("{}!", tokens(&it.mac.path)), it),
            Item::Mod(it) if !is_for_tests(&it.attrs) => {
                it.content.iter().flat_map(|it| &it.1).for_each(|it| self.add(it))
            }
            Item::Impl(block) => {
                let owner = tokens(&block.self_ty).replace(' ', "");
                for member in &block.items {
                    match member {
                        ImplItem::Fn(it) => {
                            self.add_function(format!("{owner}::{}", it.sig.ident), it)
                        }
                        ImplItem::Const(it) => self.add_definition(&it.ident, it),
                        _ => {}
                    }
                }
            }
            Item::Trait(block) => {
                for member in &block.items {
                    if let TraitItem::Fn(it) = member {
                        self.add_function(format!("{}::{}", block.ident, it.sig.ident), it);
                    }
                }
            }
            _ => {}
        }
    }

    fn read(&mut self, source: &str) {
        syn::parse_file(source).unwrap().items.iter().for_each(|it| self.add(it));
    }

    /// A constant may hold a flag or a limit, and an alias a tuple. A type with no derived encoding has its bytes from
    /// functions, so only an enum's own text matters, for its discriminants.
    fn digests(mut self, name: &str) -> Digests {
        self.others.retain(|(_, it)| !words(it).any(|it| it == "struct"));
        loop {
            let named = BTreeSet::from_iter(self.messages.iter().flat_map(|it| words(&it.1)));
            let used = Vec::from_iter(self.others.extract_if(.., |it| named.contains(&*it.0)));
            if used.is_empty() {
                break;
            }
            self.messages.extend(used);
        }
        self.messages.sort();
        let digest = |alike: &[(String, String)]| {
            let text = String::from_iter(alike.iter().map(|it| &*it.1));
            let digest = xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u32;
            (format!("{name}: {}", alike[0].0), format!("{digest:08x}"))
        };
        self.messages.chunk_by(|a, b| a.0 == b.0).map(digest).collect()
    }
}

fn files(path: PathBuf, found: &mut Vec<PathBuf>) {
    let stem = path.file_stem().unwrap().to_str().unwrap();
    if ["tests", "examples", "model_check", "defects", "b"].contains(&stem) {
    } else if path.is_dir() {
        fs::read_dir(path).unwrap().for_each(|it| files(it.unwrap().path(), found));
    } else if path.extension().is_some_and(|it| it == "rs") {
        found.push(path);
    }
}

fn digests_of(crates: &Path) -> Digests {
    let (mut found, mut by_crate) = (Vec::new(), BTreeMap::<String, Items>::new());
    SOURCES.iter().for_each(|it| files(crates.join(it), &mut found));
    for path in found {
        let name = path.strip_prefix(crates).unwrap().iter().nth(1).unwrap().display().to_string();
        by_crate.entry(name).or_default().read(&fs::read_to_string(path).unwrap());
    }
    by_crate.into_iter().flat_map(|(name, items)| items.digests(&name)).collect()
}

fn record(protocol: u32, digests: &Digests) -> String {
    let lines = digests.iter().map(|(name, digest)| format!("{digest} {name}\n"));
    format!("protocol {protocol}\n{}", String::from_iter(lines))
}

/// The messages that differ from the record's, unless the protocol is a later one.
fn changes(record: &str, protocol: u32, digests: &Digests) -> BTreeSet<String> {
    let mut lines = record.lines().map(|it| it.split_once(' ').unwrap());
    let released: u32 = lines.next().unwrap().1.parse().unwrap();
    assert!(protocol >= released, "the protocol number has gone down");
    let now = BTreeSet::from_iter(digests.iter().map(|(name, digest)| (&**digest, &**name)));
    let changed = &now ^ &lines.collect();
    changed.into_iter().filter(|_| protocol == released).map(|it| it.1.into()).collect()
}

#[test]
fn no_message_has_changed_without_a_new_protocol_number() {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (path, digests) = (package.join("protocol.txt"), digests_of(package.parent().unwrap()));
    for known in ["quorum: Epoch", "node: Envelope", "deploy: HELLO", "port: Put::put"] {
        assert!(digests.contains_key(known), "{known} is no longer found");
    }
    if env::var_os("RECORD_PROTOCOL").is_some() {
        fs::write(&path, record(port::PROTOCOL, &digests)).unwrap();
    }
    let changed = changes(&fs::read_to_string(path).unwrap(), port::PROTOCOL, &digests);
    assert!(
        changed.is_empty(),
        "These have changed since protocol {} was released: {changed:#?}\n\
         Add 1 to PROTOCOL in crates/core/port/src/lib.rs. That is all, until the next release.\n\
         Only if no byte and no meaning has changed, as after a rename, run scripts/record-protocol instead.",
        port::PROTOCOL
    );
}

#[test]
fn each_kind_of_edit_to_a_message_is_noticed_and_other_edits_are_not() {
    const SOURCE: &str = r#"
        /// A "comment".
        #[derive(Serialize)] struct Beat { number: u32, pair: Pair }
        type Pair = (u8, u16);
        #[derive(Deserialize)] enum Kind { Near, Far }
        const FLAG: u8 = 1 << SHIFT; const SHIFT: u8 = 3; const PAUSE: u64 = 20;
        const ROUTE: &str = "/v1/beat";
        impl Row { fn write(&self, out: &mut Vec<u8>) { out.put(self.tick | FLAG); } fn wait() { sleep(PAUSE) } }
        #[cfg(test)] mod tests { fn sample() { bytes.put(7) } }"#;
    let digests = |source: &str| {
        let mut items = Items::default();
        items.read(source);
        items.digests("log")
    };
    let released = record(6, &digests(SOURCE));
    let changed = |protocol, from, to| {
        assert!(SOURCE.contains(from));
        Vec::from_iter(changes(&released, protocol, &digests(&SOURCE.replace(from, to))))
    };
    for (from, to, item) in [
        ("number: u32", "number: u64", "Beat"),
        ("(u8, u16)", "(u16, u8)", "Pair"),
        ("Near, Far", "Far, Near", "Kind"),
        ("= 3", "= 4", "SHIFT"),
        ("/v1/beat", "/v1/pulse", "ROUTE"),
        ("self.tick |", "self.tick + 1 |", "Row::write"),
    ] {
        assert_eq!(changed(6, from, to), [format!("log: {item}")]);
        assert!(changed(7, from, to).is_empty());
    }
    for (from, to) in
        [("comment", "remark"), ("= 20", "= 30"), ("put(7)", "put(8)"), ("u32, ", "u32,\n")]
    {
        assert!(changed(6, from, to).is_empty(), "{from}");
    }
}
