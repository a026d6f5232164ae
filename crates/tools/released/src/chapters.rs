//! How 0.3 listed what each earlier plan had saved.

use serde::Deserialize;
use std::ops::Range;
use trace::Column;

pub type OldColumn = (String, OldKind);

#[derive(Deserialize)]
pub enum OldKind {
    Bool,
    Int(i128, i128),
    Real,
    Enum(Vec<String>),
}

pub fn column((name, kind): OldColumn) -> Column {
    let kind = match kind {
        OldKind::Bool => trace::Kind::Bool,
        OldKind::Int(min, max) => trace::Kind::Int { min, max },
        OldKind::Real => trace::Kind::Real,
        OldKind::Enum(constructors) => trace::Kind::Enum(constructors.into()),
    };
    Column { name, kind }
}

#[derive(Deserialize)]
pub struct OldChapter {
    pub edition: usize,
    pub inputs: Vec<OldKept>,
    pub streams: Vec<OldKept>,
    /// The ticks of each file, and where its index is.
    pub files: Vec<(Range<u64>, Extent)>,
}

#[derive(Deserialize)]
pub struct OldKept {
    pub column: OldColumn,
    pub ticks: Range<u64>,
    pub stop: Option<(u64, Option<u32>)>,
    pub substitutes: Vec<Range<u64>>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Extent {
    pub(crate) offset: usize,
    pub(crate) length: usize,
    pub(crate) checksum: u64,
}
