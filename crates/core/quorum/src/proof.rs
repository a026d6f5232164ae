//! Shows that entries are committed to someone who holds neither the log nor its receipts.
//!
//! A writer names the end of its log as a [`Tip`]. With each receipt, a recorder gives a [`Signature`] of the tip that
//! it has stored. Two signatures are a [`Proof`], which anyone who has the writer's names can check by rules 3, 8, 12 and 16.
//! These are checksums against faults, and no defence against a forger.

use crate::SEATS;
use crate::chain::Prefix;
use crate::epoch::{Epoch, EraTag, Rank, Starts, Vote, mark, quorums};
use port::bytes::{MAX_VARINT, Put, Take};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A hash of a log's era, epoch, length and digest.
pub type TipName = [u8; 8];

/// The end of a log at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    pub position: Position,
    pub name: TipName,
}

/// Enough of a tip to tell when a proof is worth sending. It proves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    /// The epoch's.
    counter: u64,
    pub length: u64,
}

/// One recorder's word that it has stored a tip, and promised no later epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Signature {
    seat: u8,
    starts: Starts,
    /// The low bits of the clock in its receipt.
    clock: u32,
    /// Of all that, and the tip's name.
    hash: [u8; 8],
}

/// What a recorder's status has as its annex, if it is a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    position: Position,
    signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proof([Signature; 2]);

#[inline]
fn hash<const N: usize>(words: [u64; N], seed: [u8; 8]) -> [u8; 8] {
    xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), u64::from_le_bytes(seed))
        .to_le_bytes()
}

impl Tip {
    #[inline]
    pub(crate) fn new(era: EraTag, epoch: Epoch, Prefix { length, digest }: Prefix) -> Self {
        let name = hash([epoch.counter, epoch.nonce, length, digest.0], era);
        Self { position: Position { counter: epoch.counter, length }, name }
    }
}

impl Position {
    pub const BYTES: usize = 2 * MAX_VARINT;

    #[inline]
    pub fn covers(self, other: Self) -> bool {
        self.counter == other.counter && self.length >= other.length
    }

    #[inline]
    pub fn put(self, out: &mut impl Put) {
        out.put(self.counter);
        out.put(self.length);
    }

    #[inline]
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self { counter: bytes.number()?, length: bytes.number()? })
    }
}

impl Signature {
    const BYTES: usize = 1 + SEATS * MAX_VARINT + 4 + 8;

    #[inline]
    fn of(name: TipName, seat: u8, starts: Starts, clock: u32) -> Self {
        let [a, b, c] = starts;
        let hash = hash([a, b, c, u64::from(clock) << u8::BITS | u64::from(seat)], name);
        Self { seat, starts, clock, hash }
    }

    #[inline]
    fn vote(self, Position { counter, length }: Position) -> Vote {
        Vote { starts: self.starts, rank: Rank { epoch: Epoch { counter, nonce: 0 }, length } }
    }

    #[inline]
    fn put(self, out: &mut impl Put) {
        out.put(self.seat);
        self.starts.into_iter().for_each(|start| out.put(start));
        out.put_array(self.clock.to_le_bytes());
        out.put_array(self.hash);
    }

    #[inline]
    fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            seat: bytes.number().filter(|&seat: &u8| usize::from(seat) < SEATS)?,
            starts: [bytes.number()?, bytes.number()?, bytes.number()?],
            clock: u32::from_le_bytes(bytes.array()?),
            hash: bytes.array()?,
        })
    }
}

impl Receipt {
    pub(crate) const BYTES: usize = Position::BYTES + Signature::BYTES;

    #[inline]
    pub fn new(tip: Tip, seat: usize, starts: Starts, clock: i64) -> Self {
        let signature = Signature::of(tip.name, seat as u8, starts, clock as u32);
        Self { position: tip.position, signature }
    }

    #[inline]
    pub fn seat(&self) -> usize {
        self.signature.seat.into()
    }

    #[inline]
    pub fn put(&self, out: &mut impl Put) {
        self.position.put(out);
        self.signature.put(out);
    }

    #[inline]
    pub fn take(mut bytes: &[u8]) -> Option<Self> {
        Some(Self {
            position: Position::take(&mut bytes)?,
            signature: Signature::take(&mut bytes)?,
        })
    }
}

impl Proof {
    pub const BYTES: usize = 2 * Signature::BYTES;
    /// While no recorder has been started 16,384 times.
    pub const USUAL_BYTES: usize = Self::BYTES - 2 * SEATS * (MAX_VARINT - 2);

    /// From each seat's receipt: the furthest position that two of them seem to commit, and its proof.
    #[inline]
    pub fn best(receipts: &[Option<Receipt>; SEATS]) -> Option<(Position, Self)> {
        let votes = receipts.map(|it| it.map(|it| it.signature.vote(it.position)));
        let proofs = quorums(votes).filter_map(|[(a, _), (b, _)]| {
            let (one, other) = (receipts[a]?, receipts[b]?);
            let proof = Self([one.signature, other.signature]);
            (one.position.counter == other.position.counter)
                .then_some((one.position.min(other.position), proof))
        });
        proofs.max_by_key(|it| it.0)
    }

    /// How many of these tips are committed. They must be of one log, the shortest first.
    #[inline]
    pub fn commits(&self, names: &[TipName]) -> usize {
        let mut votes = [None; SEATS];
        for signature @ Signature { seat, starts, clock, .. } in self.0 {
            let signed =
                names.iter().position(|&it| Signature::of(it, seat, starts, clock) == signature);
            let count = signed.map(|at| Position { counter: 0, length: at as u64 + 1 });
            votes[usize::from(seat)] = count.map(|it| signature.vote(it));
        }
        mark(votes).map_or(0, |it| it.length as usize)
    }

    /// Each signer's seat, and the low bits of its clock. They are true if the proof commits anything.
    pub fn clocks(&self) -> [(usize, u32); 2] {
        self.0.map(|it| (it.seat.into(), it.clock))
    }

    #[inline]
    pub fn put(&self, out: &mut impl Put) {
        self.0.into_iter().for_each(|signature| signature.put(out));
    }

    #[inline]
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self([Signature::take(bytes)?, Signature::take(bytes)?]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::Digest;

    const ERA: EraTag = [7; 8];
    const EPOCH: Epoch = Epoch { counter: 3, nonce: 99 };

    fn prefix(length: u64) -> Prefix {
        Prefix { length, digest: Digest(1_000 + length) }
    }

    fn tip(length: u64) -> Tip {
        Tip::new(ERA, EPOCH, prefix(length))
    }

    fn signed(tip: Tip, seat: usize, starts: Starts) -> Signature {
        Receipt::new(tip, seat, starts, 500).signature
    }

    fn commits(proof: Proof) -> usize {
        proof.commits(&[10, 11, 13].map(|length| tip(length).name))
    }

    #[test]
    fn two_recorders_commit_the_tips_that_both_have_stored() {
        for (lengths, count) in [([10, 10], 1), ([13, 11], 2), ([13, 13], 3), ([9, 13], 0)] {
            let signatures = [0, 1].map(|at| signed(tip(lengths[at]), 2 * at, [1; 3]));
            assert_eq!(commits(Proof(signatures)), count, "{lengths:?}");
        }
    }

    #[test]
    fn one_recorder_that_signs_twice_commits_nothing() {
        assert_eq!(commits(Proof([10, 11].map(|length| signed(tip(length), 1, [1; 3])))), 0);
    }

    #[test]
    fn a_receipt_from_before_a_start_that_the_other_recorder_knows_commits_nothing() {
        let proof = Proof([signed(tip(10), 0, [1, 1, 1]), signed(tip(10), 1, [2, 1, 1])]);
        assert_eq!(commits(proof), 0);
    }

    #[test]
    fn a_receipt_of_another_era_epoch_boot_or_history_commits_nothing() {
        let others = [
            Tip::new([8; 8], EPOCH, prefix(10)),
            Tip::new(ERA, Epoch { counter: 4, ..EPOCH }, prefix(10)),
            Tip::new(ERA, Epoch { nonce: 98, ..EPOCH }, prefix(10)),
            Tip::new(ERA, EPOCH, Prefix { digest: Digest(0), ..prefix(10) }),
        ];
        for other in others {
            assert_eq!(commits(Proof([signed(tip(10), 0, [1; 3]), signed(other, 1, [1; 3])])), 0);
        }
    }

    #[test]
    fn a_proof_with_any_bad_bit_commits_nothing() {
        let mut bytes = Vec::new();
        Proof([0, 1].map(|seat| signed(tip(10), seat, [1; 3]))).put(&mut bytes);
        assert_eq!(Proof::take(&mut &bytes[..]).map(commits), Some(1));
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Proof::take(&mut &damaged[..]).map_or(0, commits), 0, "bit {bit}");
        }
    }
}
