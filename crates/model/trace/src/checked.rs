//! A JSON object whose first line holds a checksum of all the text after that line.

const HEAD: &str = "{\n  \"checksum\": \"";

pub fn checksum(bytes: &[u8]) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(bytes))
}

fn head(rest: &[u8]) -> Vec<u8> {
    format!("{HEAD}{}\",\n", checksum(rest)).into()
}

/// `rest` is an object with a key at least, but for its opening brace.
pub fn object(rest: &[u8]) -> Vec<u8> {
    [&head(rest), rest].concat()
}

pub fn has_checksum(text: &[u8]) -> bool {
    text.starts_with(HEAD.as_bytes())
}

/// What [`object`] was given, unless the text is damaged.
pub fn rest(text: &[u8]) -> Option<&[u8]> {
    let (found, rest) = text.split_at_checked(head(&[]).len())?;
    (found == head(rest)).then_some(rest)
}
