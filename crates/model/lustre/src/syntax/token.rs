//! Text to tokens. Properties and contracts in comments are kept apart.

use crate::diagnostic::{Failure, Result};
use crate::{Dialect, Prover, Reading, Rules, Span, limits};
use logos::{FilterResult, Lexer, Logos};
use std::ops::Range;

#[derive(Clone, Copy, Debug)]
pub struct Token {
    pub kind: T,
    pub span: Span,
}

/// Which marks count.
#[derive(Clone, Copy)]
pub struct Marks {
    lists: ListMarks,
    /// Those that are spelt like a comment of JKind.
    of_kind2: bool,
    /// Whether `--!MAIN: false;` ends at its `;`, and not with its line.
    ends_unmarking: bool,
    /// Whether `(*%PROPERTY e; *)` is given as a [`T::Comment`].
    shows_block_properties: bool,
}

/// What follows `--%IVC` and `--%REALIZABLE`.
#[derive(Clone, Copy)]
enum ListMarks {
    /// To JKind, names up to a `;`.
    List,
    /// To Kind 2, a comment.
    Comment,
    /// No file that both accept tells the two apart, so the text decides.
    Either,
}

/// The kinds of token. Those from `Activate` to `With` are keywords to only some tools or versions.
#[rustfmt::skip]
#[derive(Logos, Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[logos(extras = Marks)]
#[logos(skip r"[ \t\r\n\f\u{a0}\u{feff}]+")]
pub enum T {
    #[regex(r"[A-Za-z_~][A-Za-z0-9_~]*")] Name,
    #[regex(r"[0-9]+|0x[0-9a-fA-F]+")] Integer,
    #[regex(r"[0-9]*\.[0-9]+([eE][+-]?[0-9]+)?|[0-9]+\.?[eE][+-]?[0-9]+")] Decimal,
    #[regex(r"0x([0-9a-fA-F]*\.[0-9a-fA-F]*(p[+-]?[0-9]+)?|[0-9a-fA-F]+p[+-]?[0-9]+)")] HexDecimal,
    #[regex(r#""([^"\\]|\\[^\n])*""#)] String,

    #[token("and")] And, #[token("assert")] Assert, #[token("bool")] Bool, #[token("const")] Const,
    #[token("div")] Div, #[token("else")] Else, #[token("false")] False, #[token("if")] If,
    #[token("int")] Int, #[token("let")] Let, #[token("mod")] Mod, #[token("node")] Node,
    #[token("not")] Not, #[token("or")] Or, #[token("pre")] Pre, #[token("real")] Real,
    #[token("returns")] Returns, #[token("tel")] Tel, #[token("then")] Then, #[token("true")] True,
    #[token("type")] Type, #[token("var")] Var, #[token("xor")] Xor, #[token("enum")] Enum,

    #[token("activate")] Activate, #[token("any")] Any, #[token("check")] Check, #[token("choose")] Choose,
    #[token("con")] Con, #[token("cond")] Cond, #[token("condact")] Condact, #[token("contract")] Contract,
    #[token("current")] Current, #[token("datatype")] Datatype, #[token("default")] Default,
    #[token("elsif")] Elsif, #[token("every")] Every, #[token("exists")] Exists, #[token("fby")] Fby,
    #[token("fi")] Fi, #[token("forall")] Forall, #[token("frame")] Frame, #[token("function")] Function,
    #[token("imported")] Imported, #[token("in")] In, #[token("include")] Include, #[token("initial")] Initial,
    #[token("lsh")] Lsh, #[token("map")] Map, #[token("match")] Match, #[token("merge")] Merge,
    #[token("noc")] Noc, #[token("of")] Of, #[token("opaque")] Opaque, #[token("param")] Param,
    #[token("restart")] Restart, #[token("rsh")] Rsh, #[token("set")] Set, #[token("sint")] Sint,
    #[token("struct")] Struct, #[token("subrange")] Subrange, #[token("subtype")] Subtype,
    #[token("transparent")] Transparent, #[token("uint")] Uint, #[token("when")] When,
    #[token("int8")] Int8, #[token("int16")] Int16, #[token("int32")] Int32, #[token("int64")] Int64,
    #[token("uint8")] Uint8, #[token("uint16")] Uint16, #[token("uint32")] Uint32, #[token("uint64")] Uint64,
    #[token("with")] With,

    #[token("(")] Open, #[token(")")] Close, #[token("[")] OpenSquare, #[token("]")] CloseSquare,
    #[token("{")] OpenCurly, #[token("}")] CloseCurly, #[token(",")] Comma, #[token(";")] Semicolon,
    #[token(":")] Colon, #[token("::")] Colons, #[token(":=")] Assign, #[token(".")] Dot,
    #[token("..")] Dots, #[token(".%")] DotPercent, #[token("^")] Caret, #[token("@")] At,
    #[token("'")] Tick, #[token("#")] Hash, #[token("|")] Bar, #[token("->")] Arrow,
    #[token("=>")] Implies, #[token("==>")] LazyImplies, #[token("=")] Eq, #[token("<>")] Ne,
    #[token("<")] Lt, #[token("<=")] Le, #[token(">")] Gt, #[token(">=")] Ge,
    #[token("+")] Plus, #[token("-")] Minus, #[token("*")] Star, #[token("/")] Slash,
    #[token("&&")] BitAnd, #[token("||")] BitOr, #[token("!")] BitNot, #[token("++")] BitConcat,
    #[token("?")] Question,

    #[regex(r"--[%!]MAIN[ \t]*(:[ \t]*true)?", line_mark)]
    #[regex(r"\(\*[%!]MAIN\s*(:\s*true\s*)?(;\s*)?\*\)", block_mark)]
    #[regex(r"/\*[%!]MAIN\s*(:\s*true\s*)?(;\s*)?\*/", block_mark)]
    Main,
    /// Runs to the next `;`, on whatever line.
    #[regex(r"--[%!]PROPERTY", line_mark)]
    #[regex(r"--!MAIN[ \t]*:[ \t]*false", unmarking)]
    #[regex(r"--[%!](REALIZABLE|IVC)", list_mark)]
    Annotation,
    /// Holds tokens, and so comments, up to its `BlockEnd`.
    #[token("(*@contract", contract)] #[token("/*@contract")]
    BlockAnnotation,
    #[token("*)")] #[token("*/")]
    BlockEnd,
    #[token("--", rest_of_line)] #[token("//", rest_of_line)]
    #[token("(*", |lexer| comment(lexer, "*)"))] #[token("/*", |lexer| comment(lexer, "*/"))]
    Comment,

    /// A character that starts no token.
    Unknown,
    End,
}

fn rest_of_line(lexer: &mut Lexer<T>) -> FilterResult<(), ()> {
    lexer.bump(lexer.remainder().find(['\n', '\r']).unwrap_or(lexer.remainder().len()));
    FilterResult::Skip
}

/// Whether JKind takes a mark that is spelt so for a comment.
pub fn is_jkind_comment(mark: &str) -> bool {
    !mark.starts_with("--%")
}

fn block_mark(lexer: &mut Lexer<T>) -> FilterResult<(), ()> {
    if lexer.extras.of_kind2 { FilterResult::Emit(()) } else { FilterResult::Skip }
}

fn contract(lexer: &mut Lexer<T>) -> FilterResult<(), ()> {
    if lexer.extras.of_kind2 { FilterResult::Emit(()) } else { comment(lexer, "*)") }
}

fn unmarking(lexer: &mut Lexer<T>) -> FilterResult<(), ()> {
    let has_end = lexer.remainder().trim_start_matches([' ', '\t']).starts_with(';');
    if has_end && lexer.extras.ends_unmarking { line_mark(lexer) } else { rest_of_line(lexer) }
}

/// `--%MAINTAINER` and `--%MAIN: false` are comments.
fn line_mark(lexer: &mut Lexer<T>) -> FilterResult<(), ()> {
    let word_goes_on = lexer.slice().ends_with(char::is_alphabetic)
        && lexer.remainder().starts_with(char::is_alphabetic);
    let is_foreign = !lexer.extras.of_kind2 && is_jkind_comment(lexer.slice());
    if word_goes_on || is_foreign || lexer.remainder().starts_with(':') {
        rest_of_line(lexer)
    } else {
        FilterResult::Emit(())
    }
}

fn list_mark(lexer: &mut Lexer<T>) -> FilterResult<(), ()> {
    let is_list = match lexer.extras.lists {
        ListMarks::List => true,
        ListMarks::Comment => false,
        ListMarks::Either => starts_with_list(lexer.remainder(), lexer.extras),
    };
    if is_list { line_mark(lexer) } else { rest_of_line(lexer) }
}

/// Whether the text starts with `a, b[1].c;`, and no prose follows on that line.
fn starts_with_list(text: &str, marks: Marks) -> bool {
    let tokens = |text| {
        T::lexer_with_extras(
            text,
            Marks { lists: ListMarks::List, shows_block_properties: false, ..marks },
        )
    };
    let mut lexer = tokens(text);
    let mut after_word = false;
    while let Some(Ok(kind)) = lexer.next() {
        let is_word = matches!(kind, T::Name | T::Integer) || kind.is_soft_keyword();
        match kind {
            T::Semicolon => {
                let rest = lexer.remainder().lines().next().unwrap_or_default();
                let mut kinds = tokens(rest).peekable();
                return kinds.peek().is_none()
                    || kinds.any(|kind| {
                        matches!(
                            kind,
                            Ok(T::Semicolon
                                | T::Tel
                                | T::Eq
                                | T::Comment
                                | T::Main
                                | T::Annotation)
                        )
                    });
            }
            T::Comma | T::Dot | T::OpenSquare | T::CloseSquare => {}
            _ if is_word && !after_word => {}
            _ => break,
        }
        after_word = is_word;
    }
    false
}

/// Skips a comment, or gives its opening if it has no end.
fn comment(lexer: &mut Lexer<T>, end: &str) -> FilterResult<(), ()> {
    let Some(length) = lexer.remainder().find(end) else { return FilterResult::Emit(()) };
    lexer.bump(length + end.len());
    let is_shown = lexer.extras.shows_block_properties && block_property(lexer.slice()).is_some();
    if is_shown { FilterResult::Emit(()) } else { FilterResult::Skip }
}

/// Where a whole comment has what follows its mark, if it is `(*%PROPERTY e; *)`.
fn block_property(comment: &str) -> Option<Range<usize>> {
    let rest = comment[2..].strip_prefix(['%', '!'])?.strip_prefix("PROPERTY")?;
    (!rest.starts_with(char::is_alphabetic)).then(|| comment.len() - rest.len()..comment.len() - 2)
}

fn lex(text: &str, base: u32, marks: Marks) -> impl Iterator<Item = Token> {
    T::lexer_with_extras(text, marks).spanned().map(move |(kind, bytes)| Token {
        kind: kind.unwrap_or(T::Unknown),
        span: Span { start: base + bytes.start as u32, end: base + bytes.end as u32 },
    })
}

impl T {
    /// What the token does to the count of open brackets.
    pub fn nesting(self) -> i32 {
        match self {
            T::Open | T::OpenSquare | T::OpenCurly => 1,
            T::Close | T::CloseSquare | T::CloseCurly => -1,
            _ => 0,
        }
    }

    /// Whether a type argument may begin with this and the next token. No statement or declaration does.
    fn starts_type(self, next: T) -> bool {
        use T::*;
        match self {
            Name => matches!(next, Gt | Lt | Semicolon | Caret),
            Bool | Int | Real | Sint | Uint | Subrange | Subtype | Map | Set | OpenSquare => true,
            _ => (Int8..=Uint64).contains(&self),
        }
    }

    fn is_soft_keyword(self) -> bool {
        (T::Activate..=T::With).contains(&self)
    }
}

/// The tokens of a file whose first byte has the offset `base`. They are taken from `room`. Those of each
/// annotation are added to `annotations` instead.
pub fn tokenize(
    (text, base): (&str, u32),
    room: &mut u32,
    annotations: &mut Vec<Vec<Token>>,
    Dialect { reading, rules }: Dialect,
) -> Result<Vec<Token>> {
    let (is_jkind, is_current) = (reading == Reading::Of(Prover::JKind), rules > Rules::V04);
    if !is_jkind {
        refuse_carriage_return(text, base)?;
    }
    let lists = match rules {
        Rules::V02 => ListMarks::List,
        _ if reading.is_kind2() => ListMarks::Comment,
        _ => ListMarks::Either,
    };
    let of_kind2 = !(is_jkind && is_current);
    let marks =
        Marks { lists, of_kind2, ends_unmarking: is_current, shows_block_properties: of_kind2 };
    let mut block_properties = Vec::new();
    let mut all = lex(text, base, marks).filter(|&token @ Token { kind, span }| {
        if kind != T::Comment {
            return true;
        }
        let whole = &text[(span.start - base) as usize..(span.end - base) as usize];
        let Some(inside) = block_property(whole) else {
            return true;
        };
        let inside = lex(&whole[inside.clone()], span.start + inside.start as u32, marks);
        block_properties.push(Vec::from_iter([token].into_iter().chain(inside)));
        false
    });
    let mut tokens = Vec::new();
    // Up to here, the line is a comment to JKind.
    let mut disputed_until = 0;
    while let Some(token) = all.next() {
        let rest = &text[(token.span.start - base) as usize..];
        if token.span.start < disputed_until && !matches!(token.kind, T::Semicolon | T::Annotation)
        {
            let message = "after a `--!` mark, this is code to Kind 2 and a comment to JKind";
            let help = "move it to a line of its own, or name the prover with --verified-with";
            return Err(Failure::invalid(token.span, message).help(help));
        } else if is_current
            && reading == Reading::Agreed
            && rest.starts_with("--!")
            && token.span.start >= disputed_until
        {
            disputed_until =
                token.span.start + rest.find(['\n', '\r']).unwrap_or(rest.len()) as u32;
        }
        let (closed, what) = match token.kind {
            T::Name if token.span.end - token.span.start > limits::NAME_BYTES => {
                return Err(Failure::too_large(
                    token.span,
                    "this name is too long",
                    limits::NAME_BYTES,
                ));
            }
            T::Comment => (false, "comment"),
            T::BlockAnnotation => {
                let mut phrase = vec![token];
                let is_end = |kind| kind == T::BlockEnd;
                let closed = ends(&mut all.by_ref().inspect(|&it| phrase.push(it)), is_end);
                annotations.push(phrase);
                (closed, "contract")
            }
            T::Annotation => {
                // The `;` of `f@<a; b>` ends nothing.
                let (mut open, mut angles, mut before) = (0, 0, T::End);
                let is_end = |kind: T| {
                    open += kind.nesting();
                    angles +=
                        i32::from(kind == T::Lt && open == 0 && (before == T::At || angles > 0));
                    angles -= i32::from(kind == T::Gt && open == 0 && angles > 0);
                    before = kind;
                    kind == T::Semicolon && open <= 0 && angles == 0
                };
                let mut phrase = vec![token];
                let closed = ends(&mut all.by_ref().inspect(|&it| phrase.push(it)), is_end);
                annotations.push(phrase);
                (closed, "annotation")
            }
            _ => {
                let what = "the model has too many names, numbers and signs";
                *room = room
                    .checked_sub(1)
                    .ok_or_else(|| Failure::too_large(token.span, what, limits::TOKENS))?;
                tokens.push(token);
                continue;
            }
        };
        if !closed {
            return Err(Failure::invalid(token.span, format!("this {what} has no end")));
        }
    }
    drop(all);
    annotations.extend(block_properties);
    Ok(tokens)
}

/// Refuses text after a carriage return in a comment, which is code to JKind and comment to Kind 2. In a
/// file with no line feed it can only be code.
fn refuse_carriage_return(text: &str, mut start: u32) -> Result<()> {
    for line in text.split_inclusive('\n').take_while(|line| line.ends_with('\n')) {
        let comment = line.find("--").into_iter().chain(line.find("//")).min();
        if let Some(at) = comment.filter(|&at| line[at..].trim_end().contains('\r')) {
            let span = Span { start: start + at as u32, end: start + at as u32 + 2 };
            let message = "a carriage return ends this comment to JKind, but not to Kind 2";
            return Err(Failure::invalid(span, message).help("give all lines the same ending"));
        }
        start += line.len() as u32;
    }
    Ok(())
}

/// Skips to the end of an annotation, unless the end of the node or the file comes first.
fn ends(tokens: &mut impl Iterator<Item = Token>, mut is_end: impl FnMut(T) -> bool) -> bool {
    tokens
        .map(|token| token.kind)
        .take_while(|kind| !matches!(kind, T::Tel | T::Comment))
        .any(&mut is_end)
}

/// Turns a soft keyword into a name throughout a model that declares it: `restart` is an operator
/// to Kind 2 and an ordinary variable to JKind, and no model that a tool accepts uses it as both.
pub fn free_declared_keywords(tokens: &mut [Token], annotations: &mut [Vec<Token>]) {
    if !tokens.iter().any(|token| token.kind.is_soft_keyword()) {
        return;
    }
    let kind = |at: usize| tokens.get(at).map_or(T::End, |token| token.kind);
    let mut declared = Vec::new();
    for at in 0..tokens.len() {
        match kind(at) {
            T::Node | T::Function | T::Const | T::Type if kind(at + 1) != T::Imported => {
                declared.push(kind(at + 1))
            }
            T::Enum => declared.extend(
                (at + 2..)
                    .step_by(2)
                    .take_while(|&at| matches!(kind(at - 1), T::OpenCurly | T::Comma))
                    .map(kind),
            ),
            // Back along `a, b, c:`, but not into the type of `x: int8, y:`.
            T::Colon => {
                let names = (1..at).rev().step_by(2).take_while(|&name| {
                    (name + 1 == at || kind(name + 1) == T::Comma) && kind(name - 1) != T::Colon
                });
                declared.extend(names.map(kind));
            }
            _ => {}
        }
    }
    let declared: rustc_hash::FxHashSet<T> =
        declared.into_iter().filter(|kind| kind.is_soft_keyword()).collect();
    let all = tokens.iter_mut().chain(annotations.iter_mut().flatten());
    for token in all.filter(|token| declared.contains(&token.kind)) {
        token.kind = T::Name;
    }
}

/// Turns each `;` between the `<` and `>` of type arguments into a `,`, so that it ends no phrase.
pub fn part_type_arguments(tokens: &mut [Token], is_generic: impl Fn(Token) -> bool) {
    // How many brackets were open at each `<`.
    let (mut lists, mut open) = (Vec::new(), 0);
    for at in 1..tokens.len() {
        if lists.is_empty() && tokens[at].kind != T::Lt {
            continue;
        }
        let before = tokens[at - 1];
        open += tokens[at].kind.nesting();
        match tokens[at].kind {
            T::Lt if lists.last() == Some(&open) => lists.push(open),
            T::Lt if matches!(before.kind, T::At | T::Map) || is_generic(before) => {
                lists.push(open)
            }
            _ if lists.last().is_none_or(|&it| it < open) => {}
            T::Gt => drop(lists.pop()),
            T::Semicolon => match tokens.get(at + 1..at + 3) {
                Some([first, second]) if first.kind.starts_type(second.kind) => {
                    tokens[at].kind = T::Comma
                }
                _ => lists.clear(),
            },
            _ if lists.last() > Some(&open) => lists.clear(),
            _ => {}
        }
    }
}
