//! The model's scalars as OPC UA has them. An enum goes by name, since a change of model may renumber it.

use opcua::types::{DataTypeId, Variant};
use trace::Kind;

fn is_unsigned(max: i128) -> bool {
    max > i64::MAX.into()
}

pub fn data_type(kind: &Kind) -> DataTypeId {
    match *kind {
        Kind::Bool => DataTypeId::Boolean,
        Kind::Int { max, .. } if is_unsigned(max) => DataTypeId::UInt64,
        Kind::Int { .. } => DataTypeId::Int64,
        Kind::Real => DataTypeId::Double,
        Kind::Enum(_) => DataTypeId::String,
    }
}

pub fn variant(kind: &Kind, bits: u64) -> Variant {
    match *kind {
        Kind::Bool => (bits != 0).into(),
        Kind::Int { max, .. } if is_unsigned(max) => bits.into(),
        Kind::Int { .. } => (bits as i64).into(),
        Kind::Real => f64::from_bits(bits).into(),
        Kind::Enum(_) => kind.format(bits).into(),
    }
}

/// As `set` takes it. An integer may have any width, since `set` checks the range.
pub fn text(kind: &Kind, value: Option<&Variant>) -> Option<String> {
    Some(match (kind, value?) {
        (Kind::Bool, Variant::Boolean(it)) => it.to_string(),
        (Kind::Int { .. }, Variant::UInt64(it)) => it.to_string(),
        (Kind::Int { .. }, Variant::Float(_) | Variant::Double(_)) => return None,
        (Kind::Int { .. }, it) if it.is_numeric() => {
            it.clone().try_cast_to::<i64>().ok()?.to_string()
        }
        (Kind::Real, Variant::Double(it)) => kind.format(it.to_bits()),
        (Kind::Real, Variant::Float(it)) => kind.format(f64::from(*it).to_bits()),
        (Kind::Enum(_), Variant::String(it)) => it.as_ref().into(),
        _ => return None,
    })
}
