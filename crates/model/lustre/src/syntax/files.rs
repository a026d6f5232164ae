//! A model's file and its includes, as one run of tokens. Each file is read once.

use super::skipped::{callees, refuse_run_on};
use super::token::{self, T, Token};
use crate::diagnostic::{Failure, Result};
use crate::{Diagnostic, Dialect, Rules, Sources, Span, limits};
use rustc_hash::FxHashSet;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// Where files come from.
pub trait Origin {
    /// The text, or `None` if this file has been read already, under whatever name.
    fn read_once(&mut self, path: &Path) -> io::Result<Option<String>>;
}

#[derive(Default)]
pub struct Disk {
    read: FxHashSet<PathBuf>,
}

impl Origin for Disk {
    fn read_once(&mut self, path: &Path) -> io::Result<Option<String>> {
        let file = std::fs::File::open(path)?;
        // A pipe has no canonical path.
        if !self.read.insert(path.canonicalize().unwrap_or_else(|_| path.to_owned())) {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        file.take(limits::SOURCE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        // Only comments may hold more than ASCII, so their encoding does not matter.
        Ok(Some(String::from_utf8_lossy(&bytes).into_owned()))
    }
}

/// The files of a model that was read before, in the order that they were read.
pub struct Saved<'a> {
    unread: &'a [(String, String)],
    is_first: bool,
}

impl<'a> Saved<'a> {
    pub fn new(files: &'a [(String, String)]) -> Self {
        Saved { unread: files, is_first: true }
    }
}

impl Origin for Saved<'_> {
    fn read_once(&mut self, path: &Path) -> io::Result<Option<String>> {
        match self.unread {
            [(name, text), rest @ ..] if *name == path.to_string_lossy() => {
                (self.unread, self.is_first) = (rest, false);
                Ok(Some(text.clone()))
            }
            _ if !self.is_first => Ok(None),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }
}

pub struct Tokens {
    /// They end with [`T::End`].
    pub tokens: Vec<Token>,
    /// Those of each property and contract that is written as a comment.
    pub annotations: Vec<Vec<Token>>,
}

/// Reads the file at `path` into `sources`, with each `include` replaced by that file's tokens.
pub fn read(
    path: &Path,
    origin: &mut dyn Origin,
    sources: &mut Sources,
    dialect: Dialect,
) -> Result<Tokens> {
    let (tokens, annotations) = Default::default();
    let mut reader = Reader { origin, sources, dialect, tokens, annotations, room: limits::TOKENS };
    reader.splice(path, None)?;
    let Reader { mut tokens, mut annotations, .. } = reader;
    let end = sources.files.first().map_or(0, |file| file.text.trim_end().len() as u32);
    tokens.push(Token { kind: T::End, span: Span { start: end, end } });
    token::free_declared_keywords(&mut tokens, &mut annotations);
    if dialect.rules == Rules::Current {
        let declares =
            |it: &&[Token]| matches!(it[0].kind, T::Type | T::Datatype) && it[2].kind == T::Lt;
        let declared = tokens.windows(3).filter(declares).map(|it| sources.text(it[1].span));
        let generic = FxHashSet::from_iter(declared.chain(["imap"]));
        for phrase in annotations.iter_mut().chain([&mut tokens]) {
            token::part_type_arguments(phrase, |it| generic.contains(sources.text(it.span)));
        }
    }
    let ends_at_semicolon = |phrase: &&Vec<Token>| phrase[0].kind == T::Annotation;
    if dialect.rules > Rules::V04 && !annotations.is_empty() {
        let callees = callees(&tokens, sources);
        let mut phrases = annotations.iter().filter(ends_at_semicolon);
        phrases.try_for_each(|it| refuse_run_on(it, sources, &callees))?;
    }
    annotations
        .retain(|it| !ends_at_semicolon(&it) || sources.text(it[0].span).ends_with("PROPERTY"));
    Ok(Tokens { tokens, annotations })
}

struct Reader<'a> {
    origin: &'a mut dyn Origin,
    sources: &'a mut Sources,
    dialect: Dialect,
    tokens: Vec<Token>,
    annotations: Vec<Vec<Token>>,
    /// How many more tokens there may be.
    room: u32,
}

impl Reader<'_> {
    fn splice(&mut self, path: &Path, included_at: Option<Span>) -> Result<()> {
        let refuse = |cause: String| {
            let labels = included_at.map(|span| (span, String::new())).into_iter().collect();
            Failure::from(Diagnostic {
                labels,
                ..Diagnostic::error(format!("cannot read {}: {cause}", path.display()))
            })
        };
        let Some(text) = self.origin.read_once(path).map_err(|error| refuse(error.to_string()))?
        else {
            return Ok(());
        };
        if self.sources.end() as usize + text.len() > limits::SOURCE_BYTES {
            return Err(refuse(format!(
                "the model is too large (the limit is {} MiB)",
                limits::SOURCE_BYTES >> 20
            )));
        }
        if self.sources.files.len() == limits::FILES {
            return Err(refuse(format!(
                "the model has too many files (the limit is {})",
                limits::FILES
            )));
        }
        if text.contains('\0') {
            return Err(refuse(
                "it is not UTF-8 or ASCII text; if it is UTF-16, save it as UTF-8".to_owned(),
            ));
        }
        let file = self.sources.add(path.to_string_lossy().into_owned(), text);
        let text = (file.text.as_str(), file.base);
        let own = token::tokenize(text, &mut self.room, &mut self.annotations, self.dialect)?;
        let is_include = |pair: &[Token]| pair[0].kind == T::Include && pair[1].kind == T::String;
        let mut rest = &own[..];
        while let Some(at) = rest.windows(2).position(is_include) {
            self.tokens.extend(&rest[..at]);
            let name = rest[at + 1].span;
            let included =
                path.parent().unwrap_or(path).join(self.sources.text(name).trim_matches('"'));
            limits::with_stack(|| self.splice(&included, Some(name)))?;
            rest = &rest[at + 2..];
        }
        self.tokens.extend(rest);
        Ok(())
    }
}
