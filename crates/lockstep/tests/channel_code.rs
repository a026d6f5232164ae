//! The two channels share no machine code that decides a value. These tests follow every call and every address
//! in the built program. `LOCKSTEP=target/release/lockstep` has them read another build, if it is not stripped.

#![cfg(target_arch = "x86_64")]

use iced_x86::{Decoder, DecoderOptions, OpKind};
use object::{
    Object, ObjectSection, ObjectSymbol, ObjectSymbolTable, RelocationTarget, SymbolKind,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const NONE: u32 = DecoderOptions::NONE;

/// Calls that end the process or only manage memory, and the C library's routines that a controller hashes in
/// each trigger.
const MAY_BE_SHARED: &str = r"(?x)^(
    core::panicking::.* | core::.*_(fail|failed) | (core|std)::.*::panic_.* | _Unwind_Resume
    | alloc::alloc::handle_alloc_error | alloc::raw_vec::(handle_error|capacity_overflow) | __rustc::__rust_.*
    | __rustc::__rdl_.* | malloc | calloc | realloc | free | posix_memalign
    | <alloc::raw_vec::.*>::(grow_one|finish_grow) | alloc::sync::arcinner_layout_for_value_layout
    | memcpy | memmove | memset | memcmp | bcmp
    | .*(Debug|Display).*::fmt
)$";

struct Function {
    /// More than one if the compiler has merged some.
    names: Vec<String>,
    uses: BTreeSet<u64>,
}

struct Program {
    /// By address. A library's function has that of its slot in the table of imports.
    functions: BTreeMap<u64, Function>,
    /// What a controller hashes within a second, and what in each trigger.
    hashed: Range<u64>,
    shared: Range<u64>,
}

impl Program {
    fn read() -> Self {
        let path = std::env::var("LOCKSTEP").unwrap_or(env!("CARGO_BIN_EXE_lockstep").into());
        let bytes = std::fs::read(path).unwrap();
        let file = object::File::parse(&*bytes).unwrap();
        let (mut functions, mut pointers) = (BTreeMap::new(), BTreeMap::new());
        for (slot, relocation) in file.dynamic_relocations().unwrap() {
            if let RelocationTarget::Symbol(index) = relocation.target() {
                let import = file.dynamic_symbol_table().unwrap().symbol_by_index(index).unwrap();
                let names = vec![import.name().unwrap().to_owned()];
                functions.insert(slot, Function { names, uses: BTreeSet::new() });
            } else {
                pointers.insert(slot, relocation.addend() as u64);
            }
        }
        // A library's function is called through a stub, which jumps to where its slot points.
        let stubs = file.section_by_name(".plt").unwrap();
        let stubs = Decoder::with_ip(64, stubs.data().unwrap(), stubs.address(), NONE).into_iter();
        let stubs = stubs.filter(|it| it.is_jmp_near_indirect() && it.is_ip_rel_memory_operand());
        pointers.extend(stubs.map(|it| (it.ip(), it.ip_rel_memory_address())));
        for symbol in file.symbols().filter(|it| it.kind() == SymbolKind::Text && it.size() > 0) {
            let section = file.section_by_index(symbol.section_index().unwrap()).unwrap();
            let code = section.data_range(symbol.address(), symbol.size()).unwrap().unwrap();
            let code = Decoder::with_ip(64, code, symbol.address(), NONE);
            let addresses = code.into_iter().filter_map(|it| match it.op0_kind() {
                OpKind::NearBranch64 => Some(it.near_branch64()),
                _ => it.is_ip_rel_memory_operand().then(|| it.ip_rel_memory_address()),
            });
            let uses = addresses.map(|it| pointers.get(&it).copied().unwrap_or(it)).collect();
            let function =
                functions.entry(symbol.address()).or_insert(Function { names: Vec::new(), uses });
            function.names.push(format!("{:#}", rustc_demangle::demangle(symbol.name().unwrap())));
        }
        let address = |name| file.symbol_by_name(name).unwrap().address();
        let shared = address("channels_shared_start")..address("channels_shared_end");
        Self { functions, shared, hashed: address("channels_start")..address("channels_end") }
    }

    /// What the functions with such names can reach, each with the way to it, short of what may be shared.
    fn reached_from(&self, names: &str) -> BTreeMap<u64, String> {
        let [roots, shared] = [names, MAY_BE_SHARED].map(|it| regex::Regex::new(it).unwrap());
        let is =
            |kind: &regex::Regex, it: &Function| it.names.iter().any(|name| kind.is_match(name));
        let roots = self.functions.iter().filter(|(_, it)| is(&roots, it));
        let mut open =
            std::collections::VecDeque::from_iter(roots.map(|(&at, _)| (at, String::new())));
        let mut reached = BTreeMap::new();
        while let Some((address, way)) = open.pop_front() {
            if let Some(function) = self.functions.get(&address)
                && !reached.contains_key(&address)
                && !is(&shared, function)
            {
                let way = format!("{way} > {}", function.names[0]);
                open.extend(function.uses.iter().map(|&used| (used, way.clone())));
                reached.insert(address, way);
            }
        }
        reached
    }
}

#[test]
fn the_channels_share_no_code_that_decides_a_value_and_each_controller_hashes_what_they_run() {
    let program = Program::read();
    let [a, b] =
        ["^channel::Channel::", "^channel_b::Channel::"].map(|it| program.reached_from(it));
    for (reached, part) in
        [(&a, "machine::tape::"), (&b, "machine_b::tape::"), (&b, "rustc_apfloat::")]
    {
        assert!(reached.values().any(|way| way.contains(part)), "the search has not found {part}");
    }
    let is_copy = |at| program.functions.get(at).is_some_and(|it| it.names == ["memcpy"]);
    let copies = |at| program.functions[at].uses.iter().any(is_copy);
    assert!(a.keys().any(copies), "the search does not see calls of the C library");
    let shared = b.iter().filter(|(at, _)| a.contains_key(at) && !program.shared.contains(at));
    let shared = Vec::from_iter(shared.map(|(_, way)| way));
    assert!(
        shared.is_empty(),
        "avoid these, or add them to `.channels_shared` in channels.ld: {shared:#?}"
    );
    assert!(program.shared.end - program.shared.start < 2_048, "it is hashed in each trigger");
    let unhashed =
        Vec::from_iter(a.iter().chain(&b).filter(|(at, _)| !program.hashed.contains(at)));
    assert!(unhashed.is_empty(), "channels.ld leaves these out: {unhashed:#?}");
}

#[test]
#[ignore = "expected to fail: journal/bugs/k12-code-that-channels-share.md"]
fn nor_do_a_drivers_channels_share_any() {
    let program = Program::read();
    let [a, b] = ["^field::channel_a::", "^field::channel_b::"].map(|it| program.reached_from(it));
    assert!(!a.is_empty() && !b.is_empty());
    let shared = Vec::from_iter(b.iter().filter(|it| a.contains_key(it.0)).map(|it| it.1));
    assert!(shared.is_empty(), "{} functions: {shared:#?}", shared.len());
}
