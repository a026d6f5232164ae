//! Reduces Rust sources to the tokens that decide the bytes of their messages.

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use std::collections::BTreeSet;

/// A function with one of these writes or reads bytes by hand.
const CODING: [&str; 17] = [
    ". put (",
    ". put_byte (",
    ". put_array (",
    ". number ( ) ?",
    ". number ( ) .",
    ". number : :",
    ". array (",
    ". array : :",
    " to_wire ",
    " from_wire ",
    " to_le_bytes ",
    " from_le_bytes ",
    " to_be_bytes ",
    " from_be_bytes ",
    " Serializer ",
    " Deserializer ",
    "& mut & [ u8 ]",
];
/// In such a function, so do the statements with one of these.
const PACKING: [&str; 8] = [
    "< <",
    "> > ",
    ". run (",
    ". extend_from_slice (",
    " put_",
    " take_",
    ": : take (",
    "postcard : :",
];
/// Such a function does nothing else if its name begins so.
const CODECS: [&str; 7] = ["put", "take", "encode", "decode", "to_wire", "from_wire", "number"];
const KEYWORDS: &str = "as break continue else false for if in let loop match mut return self true while \
    bool f32 f64 i8 i16 i32 i64 u8 u16 u32 u64 u128 usize";
const KINDS: [&str; 9] =
    ["fn", "struct", "enum", "type", "mod", "impl", "trait", "macro_rules", "const"];

/// An item's name, and its tokens with a space after each.
pub type Form = (String, String);

/// Those of one crate.
#[derive(Default)]
pub struct Forms {
    messages: Vec<Form>,
    /// Constants, aliases and plain enums, which count if a message names them.
    others: Vec<Form>,
}

impl Forms {
    /// All constants of a layout count.
    pub fn read(&mut self, source: &str, is_layout: bool) {
        let first = self.others.len();
        self.add_items(source.parse().expect("the source is Rust"), "");
        let counts = |it: &mut Form| is_layout && !it.0.contains(char::is_lowercase);
        self.messages.extend(self.others.extract_if(first.., counts));
    }

    pub fn finish(mut self) -> Vec<Form> {
        loop {
            let named = BTreeSet::from_iter(self.messages.iter().flat_map(|it| it.1.split(' ')));
            let used = Vec::from_iter(self.others.extract_if(.., |it| named.contains(&*it.0)));
            if used.is_empty() {
                return self.messages;
            }
            self.messages.extend(used);
        }
    }

    fn add_items(&mut self, items: TokenStream, owner: &str) {
        for item in statements(items) {
            let all = TokenStream::from_iter(item.clone());
            let find = |kind| Some((kind, item.iter().position(|it| is_word(it, kind))?));
            let Some((kind, at)) = KINDS.into_iter().find_map(find) else { continue };
            let attributes = String::from_iter(item[..at].iter().map(ToString::to_string));
            if attributes.replace(' ', "").contains("[cfg(test)]") {
                continue;
            }
            let (name, rest) = (item[at + 1].to_string(), item[at + 2..].iter().cloned());
            match (kind, item.last()) {
                ("mod" | "impl" | "trait", Some(TokenTree::Group(body))) => {
                    let head = text(item[at + 1..item.len() - 1].iter().cloned(), &|_| true);
                    let mut words = head.rsplit(" for ").next().unwrap_or_default().split(' ');
                    let owner = words.find(|it| it.len() > 1 && it.starts_with(char::is_uppercase));
                    self.add_items(body.stream(), &owner.map_or("".into(), |it| format!("{it}::")));
                }
                ("fn" | "macro_rules", _) => self.add_function(owner, &name, all),
                _ => {
                    let form = text(item[..at].iter().cloned().chain(rest), &|_| true);
                    // Two constants may swap their values.
                    let form = if kind == "const" { format!("{name} {form}") } else { form };
                    let marks = ["serialized ", "\"/v1/", "\"/peer/", "= \"lockstep-"];
                    let is_named = name.ends_with("_PATH") || name == "FORMAT";
                    if is_named || marks.iter().any(|it| form.contains(it)) {
                        self.messages.push((name, form));
                    } else if kind != "struct" && name.starts_with(char::is_uppercase) {
                        self.others.push((name, form));
                    }
                }
            }
        }
    }

    fn add_function(&mut self, owner: &str, name: &str, function: TokenStream) {
        let has = |text: &str, marks: &[&str]| marks.iter().any(|it| text.contains(it));
        let whole = text(function.clone(), &|_| true);
        let is_codec = CODECS.iter().any(|it| name.starts_with(it)) || name == "!";
        let is_by_hand = has(&whole, &CODING);
        // A tuple is a message that has no definition.
        let tuples = ["Packed ( (", "Json ( (", "to_stdvec ( & (", "to_allocvec ( & ("];
        let matters = |it: &str| {
            has(it, &tuples) || is_by_hand && (is_codec || has(it, &CODING) || has(it, &PACKING))
        };
        if matters(&whole) {
            let form = text(function.into_iter().last(), &matters);
            self.messages.push((format!("{owner}{name}"), number_locals(&form, &whole)));
        }
        let types = route_types(&whole);
        self.messages.extend((!types.is_empty()).then(|| (format!("{owner}{name}"), types)));
    }
}

/// The types that a function's routes take and give, such as `Json<bool>`.
fn route_types(function: &str) -> String {
    let (mut types, mut depth, mut last) = (String::new(), 0, "");
    for word in function.split(' ') {
        if depth > 0 || word == "<" && ["Json", "Packed", "Path", "Query"].contains(&last) {
            depth += i32::from(word == "<") - i32::from(word == ">");
            types += &format!("{word} ");
        }
        last = word;
    }
    types
}

fn is_word(token: &TokenTree, word: &str) -> bool {
    matches!(token, TokenTree::Ident(it) if it == word)
}

/// Cuts after each semicolon, and after each block that nothing continues.
fn statements(tokens: TokenStream) -> Vec<Vec<TokenTree>> {
    let goes_on = |token: &TokenTree, next: &TokenTree| match (token, next) {
        (TokenTree::Punct(it), _) => it.as_char() != ';',
        (TokenTree::Group(it), next) if it.delimiter() == Delimiter::Brace => match next {
            TokenTree::Punct(next) => next.as_char() != '#',
            next => ["else", "in", "as"].iter().any(|it| is_word(next, it)),
        },
        _ => true,
    };
    Vec::from_iter(tokens).chunk_by(goes_on).map(<[_]>::to_vec).collect()
}

/// Leaves out comments, layout, visibility, attributes but serde's, and the statements that do not matter.
fn text(tokens: impl IntoIterator<Item = TokenTree>, matters: &dyn Fn(&str) -> bool) -> String {
    let (mut out, mut tokens) = (String::new(), tokens.into_iter().peekable());
    while let Some(token) = tokens.next() {
        match token {
            TokenTree::Punct(it) if it.as_char() == '#' => {
                let attribute =
                    text(tokens.find(|it| matches!(it, TokenTree::Group(_))), &|_| true);
                if attribute.starts_with("[ serde ") {
                    out += &attribute;
                } else if attribute.starts_with("[ derive ") && attribute.contains("erialize ") {
                    out += "serialized ";
                }
            }
            TokenTree::Punct(it) if it.as_char() == ',' && tokens.peek().is_none() => {}
            TokenTree::Ident(it) if it == "pub" => {
                tokens.next_if(|it| ["(crate)", "(super)"].contains(&&*it.to_string()));
            }
            TokenTree::Group(group) if group.delimiter() == Delimiter::Brace => {
                let mut kept = statements(group.stream());
                kept.retain(|it| matters(&format!(" {}", text(it.clone(), &|_| true))));
                out += &format!("{{ {}}} ", text(kept.concat(), matters));
            }
            TokenTree::Group(group) if group.delimiter() == Delimiter::Bracket => {
                out += &format!("[ {}] ", text(group.stream(), matters));
            }
            TokenTree::Group(group) => out += &format!("( {}) ", text(group.stream(), matters)),
            token => out += &format!("{token} "),
        }
    }
    out
}

/// Replaces each variable of `form` by its rank among them in `function`. So a swap shows, and a new name does not.
fn number_locals(form: &str, function: &str) -> String {
    fn words(text: &str) -> Vec<(&str, bool)> {
        let words = Vec::from_iter(["", ""].into_iter().chain(text.split(' ')).chain([""]));
        let is_local = |around: &[&str]| {
            let is_member = around[1] == "." && around[0] != "." || around[..2] == [":", ":"];
            around[2].starts_with(char::is_lowercase)
                && !KEYWORDS.split(' ').any(|it| it == around[2])
                && !around[2].contains('"')
                && !is_member
                && !["(", "!"].contains(&around[3])
        };
        words.windows(4).map(|it| (it[2], is_local(it))).collect()
    }
    let (form, mut locals) = (words(form), Vec::new());
    for word in words(function) {
        if word.1 && form.contains(&word) && !locals.contains(&word) {
            locals.push(word);
        }
    }
    let rank = |word| locals.iter().position(|it| it == word);
    form.iter().map(|it| rank(it).map_or(it.0.into(), |it| format!("${it}")) + " ").collect()
}
