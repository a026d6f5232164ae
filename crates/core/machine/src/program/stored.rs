//! A buffer's source as files hold it. Variants are only ever added, so the programs of every release decode.

use super::{BufferRef, Source, Stage};
use alloc::vec::Vec;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
enum StoredSource<S> {
    Sensor { input: u32, zero: u64 },
    Stage(S),
    Mirror(BufferRef),
    LevelSensor { input: u32, zero: u64, follows: Vec<u32> },
}

impl Serialize for Source {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let stored = match *self {
            Self::Sensor { input, zero, ref follows } if follows.is_empty() => {
                StoredSource::Sensor { input, zero }
            }
            Self::Sensor { input, zero, ref follows } => {
                StoredSource::LevelSensor { input, zero, follows: follows.clone() }
            }
            Self::Stage(ref stage) => StoredSource::Stage(stage),
            Self::Mirror(of) => StoredSource::Mirror(of),
        };
        stored.serialize(to)
    }
}

impl<'a> Deserialize<'a> for Source {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        Ok(match StoredSource::<Stage>::deserialize(from)? {
            StoredSource::Sensor { input, zero } => {
                Self::Sensor { input, zero, follows: Vec::new() }
            }
            StoredSource::LevelSensor { input, zero, follows } => {
                Self::Sensor { input, zero, follows }
            }
            StoredSource::Stage(stage) => Self::Stage(stage),
            StoredSource::Mirror(of) => Self::Mirror(of),
        })
    }
}
