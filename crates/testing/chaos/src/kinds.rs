//! The kinds of fault.

use clap::ValueEnum;
use deploy::{Role, api::Action};
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// How long a pause or a cut lasts when it is timed alone.
pub const ALONE: Duration = Duration::from_millis(500);

/// Those with a target come first, so that no longer stall is still travelling when they are timed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    KillRecorder,
    PauseRecorder,
    KillController,
    KillBusiest,
    CutRecorder,
    EmptyDisk,
    OldDisk,
    FullDisk,
    DeleteLive,
    OverwriteLive,
    KillFeeder,
    KillMedium,
    KillNeighbours,
    KillHundred,
    KillInRecovery,
    KillZone,
    LoneRecorder,
    PauseController,
    CutController,
    PauseFeeder,
    CutFeeder,
    PauseMedium,
    CutMedium,
    KillAll,
    KillRun,
    OldZone,
    MixedDisk,
    DamagedDisk,
    PowerCut,
    FailedFsync,
    PauseSupervisor,
    DeletePorts,
    FlipController,
    FlipMedium,
    FlipFeeder,
    FlipRecorder,
    FlipChecker,
    FlipSupervisor,
    FlipFiles,
    FlipCode,
    BadProcessor,
    Restore,
    Rewind,
    Change,
    KillDriver,
    PauseDriver,
    KillLeader,
    PauseLeader,
    CutLeader,
    KillStandby,
    PauseStandby,
    CutStandby,
    DeafStandby,
    Flap,
    KillInTakeover,
    TakeoverInEra,
    Switch,
    KillSegment,
    PauseSegment,
    LoseLeader,
    LoseSegment,
}

/// What is done to one node.
#[derive(Clone, Copy)]
pub enum Blow {
    Kill,
    /// A kill, and no restart until it ends.
    Hold,
    Pause,
    Cut,
    Deafen,
}

impl Blow {
    pub fn action(self, rng: &mut impl Rng) -> Action {
        match self {
            Self::Kill => Action::Kill,
            Self::Hold => Action::Hold,
            Self::Pause => Action::Pause,
            Self::Cut => {
                let ways = rng.random_range(1..=3);
                Action::Cut { outgoing: ways & 1 != 0, incoming: ways & 2 != 0 }
            }
            Self::Deafen => Action::Cut { outgoing: false, incoming: true },
        }
    }

    pub fn remedy(self) -> Option<Action> {
        match self {
            Self::Kill => None,
            Self::Pause => Some(Action::Resume),
            Self::Hold => Some(Action::Restart),
            Self::Cut | Self::Deafen => Some(Action::Heal),
        }
    }
}

impl Fault {
    /// The longest gap that one such fault should leave in any stream.
    pub fn target_ms(self) -> Option<u64> {
        match self {
            Self::KillRecorder | Self::PauseRecorder => Some(100),
            Self::KillController | Self::KillBusiest => Some(300),
            Self::KillLeader | Self::PauseLeader | Self::KillSegment => Some(200),
            Self::Switch => Some(100),
            Self::KillRun => Some(3_000),
            _ => None,
        }
    }

    /// For a fault of one random node.
    pub(crate) fn single(self) -> Option<(Role, Blow)> {
        Some(match self {
            Self::KillController => (Role::Controller, Blow::Kill),
            Self::PauseController => (Role::Controller, Blow::Pause),
            Self::CutController => (Role::Controller, Blow::Cut),
            Self::KillRecorder => (Role::Recorder, Blow::Kill),
            Self::PauseRecorder => (Role::Recorder, Blow::Pause),
            Self::CutRecorder => (Role::Recorder, Blow::Cut),
            Self::KillFeeder => (Role::Feeder, Blow::Kill),
            Self::PauseFeeder => (Role::Feeder, Blow::Pause),
            Self::CutFeeder => (Role::Feeder, Blow::Cut),
            Self::KillMedium => (Role::Medium, Blow::Kill),
            Self::PauseMedium => (Role::Medium, Blow::Pause),
            Self::CutMedium => (Role::Medium, Blow::Cut),
            _ => return None,
        })
    }

    /// For a fault that makes one random node compute wrongly.
    pub(crate) fn damages(self) -> Option<fn(Role) -> bool> {
        Some(match self {
            Self::FlipController | Self::FlipCode | Self::BadProcessor => Role::fires,
            Self::FlipMedium => |role| role == Role::Medium,
            Self::FlipFeeder => |role| role == Role::Feeder,
            Self::FlipRecorder => |role| role == Role::Recorder,
            _ => return None,
        })
    }

    /// How often it is drawn in a storm.
    pub(crate) fn weight(self) -> u32 {
        match self {
            Self::KillController => 100,
            Self::PauseController | Self::CutController | Self::KillRecorder => 35,
            Self::KillNeighbours | Self::KillInRecovery | Self::KillBusiest => 20,
            Self::PauseRecorder | Self::CutRecorder | Self::KillFeeder => 20,
            Self::KillMedium | Self::PauseFeeder | Self::CutFeeder => 12,
            Self::PauseMedium | Self::CutMedium | Self::KillHundred | Self::KillZone => 6,
            Self::EmptyDisk | Self::OldDisk | Self::FullDisk => 4,
            Self::FailedFsync => 6,
            Self::KillAll | Self::KillRun | Self::PowerCut | Self::LoneRecorder => 2,
            Self::DeleteLive | Self::OverwriteLive => 2,
            Self::MixedDisk | Self::DamagedDisk | Self::PauseSupervisor => 4,
            Self::FlipController | Self::FlipCode | Self::BadProcessor => 35,
            Self::FlipMedium | Self::FlipFeeder | Self::FlipRecorder => 12,
            Self::FlipChecker | Self::FlipFiles => 12,
            Self::FlipSupervisor => 2,
            Self::OldZone | Self::DeletePorts => 1,
            Self::Restore | Self::Rewind | Self::Change => 2,
            Self::KillDriver | Self::PauseDriver => 12,
            Self::KillLeader | Self::PauseLeader | Self::CutLeader => 60,
            Self::KillStandby | Self::PauseStandby | Self::CutStandby | Self::DeafStandby => 15,
            Self::KillInTakeover | Self::Switch => 30,
            Self::Flap | Self::TakeoverInEra | Self::KillSegment | Self::PauseSegment => 10,
            Self::LoseLeader | Self::LoseSegment => 8,
        }
    }

    /// Whether a storm draws it only if it was named. A seed that once broke a promise must keep
    /// its storms, so the default mix of a run with no standby or driver never grows.
    pub(crate) fn is_by_request(self) -> bool {
        (Self::MixedDisk..=Self::Change).contains(&self)
    }

    /// Whether it is not even timed alone unless it was named, so that earlier seeds keep their rounds too.
    pub fn is_only_named(self) -> bool {
        (Self::FlipChecker..=Self::FlipFiles).contains(&self)
    }

    pub(crate) fn is_takeover(self) -> bool {
        self >= Self::KillLeader
    }

    /// What a run with or without these lacks for this fault, if anything.
    pub fn lacks(self, has_standbys: bool, has_driver: bool) -> Option<&'static str> {
        match self {
            Self::KillDriver | Self::PauseDriver => (!has_driver).then_some("--drive or --trains"),
            Self::BadProcessor | Self::PowerCut | Self::FailedFsync => {
                cfg!(not(target_arch = "x86_64")).then_some("an x86-64 machine")
            }
            Self::Rewind => has_driver.then_some("a run without drivers"),
            _ => (self.is_takeover() && !has_standbys).then_some("--standby"),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no kind is skipped").get_name())
    }
}
