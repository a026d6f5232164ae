//! Tells whether some bytes of a sample are those of the sample before, so that they need not be decoded again.

/// Up to `N` bytes. Any more never count as the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Kept<const N: usize> {
    bytes: [u8; N],
    length: Option<u8>,
}

impl<const N: usize> Default for Kept<N> {
    fn default() -> Self {
        Self { bytes: [0; N], length: None }
    }
}

impl<const N: usize> Kept<N> {
    pub fn new(kept: &[u8]) -> Self {
        let mut bytes = [0; N];
        let room = bytes.get_mut(..kept.len()).map(|room| room.copy_from_slice(kept));
        Self { bytes, length: room.and(kept.len().try_into().ok()) }
    }

    #[inline(always)]
    pub fn is(&self, bytes: &[u8]) -> bool {
        self.length.and_then(|it| self.bytes.get(..it.into())) == Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_very_bytes_that_were_kept_whole_are_the_same() {
        let kept = Kept::<3>::new(&[1, 0]);
        assert_eq!([&[1, 0][..], &[1], &[1, 0, 0]].map(|it| kept.is(it)), [true, false, false]);
        assert!(!Kept::<3>::new(&[0; 4]).is(&[0; 4]) && !Kept::<3>::default().is(&[]));
    }
}
