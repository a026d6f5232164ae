//! The text of a model's files, and places in it.

/// A run of bytes in one file. Offsets count through all the files of a [`Sources`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Span {
    pub start: u32,
    pub end: u32,
}

#[derive(Clone, Debug)]
pub struct File {
    /// The path, as the user or the `include` gave it.
    pub name: String,
    pub text: String,
    /// The offset of the first byte.
    pub(crate) base: u32,
    /// Where each line starts in `text`.
    pub(crate) lines: Vec<u32>,
}

/// The model's file, then the files that it includes.
#[derive(Clone, Debug, Default)]
pub struct Sources {
    pub files: Vec<File>,
}

impl Sources {
    /// The file's name and the line, from 1, where a span starts.
    pub fn locate(&self, span: Span) -> (&str, u32) {
        let file = self.file(span);
        (&file.name, file.lines.partition_point(|&start| start <= span.start - file.base) as u32)
    }

    pub(crate) fn file(&self, span: Span) -> &File {
        &self.files[self.files.partition_point(|file| file.base <= span.start) - 1]
    }
}
