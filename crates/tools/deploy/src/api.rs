//! What a host's supervisor answers. Bodies are JSON, unless a route says otherwise.

use crate::change::Succession;
use crate::faults::FaultRecord;
use crate::starts::Starts;
use crate::{DiskStanding, Node, Role};
pub use modbus::DeviceFault;
use net::Endpoint;
use protocol::health::Health;
use quorum::Instance;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

/// `GET`: a [`HostStatus`].
pub const NODES: &str = "/v1/nodes";
/// `GET`: a list of [`ControllerHealth`].
pub const HEALTH: &str = "/v1/health";
/// `GET`: a list of [`MediumReport`]s.
pub const MEDIA: &str = "/v1/media";
/// `GET`: both of these lists, [`net::Packed`].
pub const INSTRUMENTS: &str = "/v1/instruments.packed";
/// `GET`, with the last answer's cursor or 0 as the path's last part: the JSON of [`NODES`], those lists and
/// the host's [`Recent`](crate::events::Recent), packed, for a client that asks every host.
pub const SURVEY: &str = "/v1/survey.packed";
/// `GET` likewise: only the [`Recent`](crate::events::Recent). For both, a number as the query limits the observations
/// of each sort that an asker gets who has no cursor of this boot.
pub const RECENT: &str = "/v1/recent.packed";
/// `GET` the logbook's [index](crate::events::Index), packed. With names and commas between them as the path's last
/// part: those [pages](crate::events::Excerpts).
pub const LOGBOOK: &str = "/v1/logbook.packed";
/// `POST` a [`Command`](crate::events::Command) that the host would not see otherwise: it writes that down.
pub const COMMAND: &str = "/v1/command";
/// `POST` the hash of the plan to which the caller is about to change: the host writes down who that is.
pub const INTENT: &str = "/v1/intent";
/// `POST` a `set` whose outcome its client does not know: the host finds that out, and writes it down.
pub const DOUBT: &str = "/v1/doubt";
/// `POST` an [`Order`]: answers, once it is carried out, with the nodes' [`NodeStatus`]es.
pub const ORDER: &str = "/v1/order";
/// `POST`: empties the host's [`FaultRecord`], and answers with what that had.
pub const CLEAR: &str = "/v1/clear";
/// `POST` the name of one of the host's recorders, whose values both of its peers have contradicted. A host puts
/// [`recorder::api::FOR_HOSTS`] before it.
pub const OUTVOTED: &str = "/v1/outvoted";
/// `POST`: ends the host's share of the run. Answers with a [`Farewell`].
pub const STOP: &str = "/v1/stop";
/// `GET`: a stream that is silent until the run ends, and then sends one line. From that line on
/// nothing more is saved, and the recorders stay up until every such stream has been closed by
/// its client, or for [`LINGER`] at most.
pub const ENDING: &str = "/v1/ending";
/// That line, and the one that follows once the host has passed on its last events, or has failed to.
pub const ENDING_LINES: [&str; 2] = ["ended\n", "parted\n"];

/// `GET`: the [`Moves`] that the host knows of. `POST` some to a deployment's host: it stores them.
pub const MOVES: &str = "/v1/moves";
/// `POST` the [`Moves`] of a repair. The host stores them unless one of its zones still counts on a machine that they
/// replace. It answers whether it waits for a [post](crate::post).
pub const RELIEVE: &str = "/v1/plan/relieve";
/// `POST` numbers of ports and of bytes to a spare: fails unless it can bind those, and has room for these on its disk.
pub const FIT: &str = "/v1/plan/fit";
/// `POST` a bundle's files as postcard to a machine that waits for a post. As for [`FIT`], the path ends in a warrant.
pub const POST: &str = "/v1/plan/post";
/// `POST` an [`Invitation`] to a deployment's host: answers with a [`DiskStatus`].
pub const BEGIN: &str = "/v1/begin";
/// `POST` a [`Hello`], between neighbouring hosts: answers with a [`Welcome`].
pub const HELLO: &str = "/peer/plan/hello";
/// `GET`, by any host: how many plans came before the one that the host runs.
pub const TURN: &str = "/peer/plan/turn";
/// `GET`, from any host to those of the first zone's recorders: a [`Checking`](crate::events::Checking).
pub const CHECKING: &str = "/peer/checking";
/// `POST` a checkpoint of the model as postcard, from a checker to such a host: answers whether that host has worked out the same.
pub const SECOND: &str = "/peer/second";
/// `POST` [`Excerpts`](crate::events::Excerpts) and their ages as postcard, to a host with a recorder of the
/// sender's zone: it stores them, and answers with the bytes that it has of each page.
pub const COPY_EVENTS: &str = "/peer/plan/events";
/// `GET`, from any host to such a host: its wall clock, in Unix milliseconds.
pub const CLOCK: &str = "/peer/plan/clock";
/// `POST` a [`Difference`](crate::faults::Difference), to a host with a recorder of that controller: answers with
/// whether the other instance has had the same.
pub const DIFFERENCE: &str = "/peer/plan/difference";

/// `POST` a [`crate::change::Step`], with the host's own token as the path's last part.
pub const CHANGE: &str = "/v1/plan/change";
/// `GET`: the [`Succession`] by which the host's plan came. It is null while that may be of an abandoned history.
pub const SUCCESSION: &str = "/v1/plan/succession";
/// `GET`: for each of the host's recorders whose disk tells, its zone, the tick below which it has no outputs, and its floor.
pub const BEGINNINGS: &str = "/v1/beginnings";

pub const LINGER: Duration = Duration::from_secs(10);
/// How long a supervisor waits for an order to take effect.
pub const ORDER_LIMIT: Duration = Duration::from_secs(5);

pub fn supervisor(host: u32) -> Endpoint {
    Endpoint::supervisor(host)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostStatus {
    pub host: net::Host,
    pub pid: u32,
    pub build: crate::upgrade::Build,
    pub nodes: Vec<NodeStatus>,
    #[serde(default)]
    pub faults: FaultRecord,
    /// The address of a host that its linker hears, and does not believe.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub abandoned: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub devices: Vec<DeviceFault>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: Role,
    /// None while the node is down.
    pub pid: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    /// Whether the process is stopped by a signal.
    pub paused: bool,
    /// Whether an order has cut the node off from the medium.
    pub cut: bool,
    pub restarts: u32,
    /// How the node last ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_exit: Option<String>,
    /// Why its host does not let it start yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held: Option<String>,
    /// What keeps a home from asking for the lead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub away: Option<Away>,
}

/// The command that keeps a home away. An upgrade never undoes a switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Away {
    Upgrade,
    Switch,
}

impl NodeStatus {
    pub fn down(node: &Node, data_dir: Option<PathBuf>) -> Self {
        let Node { name, role, zone, .. } = node.clone();
        Self {
            name,
            role,
            pid: None,
            zone,
            data_dir,
            paused: false,
            cut: false,
            restarts: 0,
            last_exit: None,
            held: None,
            away: None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControllerHealth {
    pub controller: u32,
    pub instance: Instance,
    /// What it last wrote, which stays there while it is down.
    pub health: Option<Health>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MediumReport {
    pub segment: u32,
    pub counts: node::medium::Counts,
    /// For each next hop, and each other peer that owes a receipt: how long it has waited for one.
    /// None if that peer has never been heard.
    pub silent_ms: BTreeMap<u32, Option<u64>>,
    /// For the same segments, how well cells get there.
    pub links: BTreeMap<u32, node::medium::Quality>,
    pub strain: node::medium::Strain,
    /// The segments whose links are later than the strain of their ends explains.
    pub faults: BTreeMap<u32, node::medium::LinkFault>,
}

/// What a client has found of a host, by asking all hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Sound,
    /// It answers, and counts as a machine that computes wrongly.
    Faulty,
    /// Its supervisor does not answer, but its nodes show life.
    OutOfReach,
    /// Nothing on it answers, and its neighbours do not hear it.
    Silent,
}

impl Presence {
    pub fn answers(self) -> bool {
        matches!(self, Self::Sound | Self::Faulty)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub action: Action,
    pub nodes: Vec<String>,
    /// As in [`crate::events::Command`].
    #[serde(default)]
    pub alias: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Ends the node if it is running, and starts it.
    Restart,
    /// Kills the node as a crash would, so that it is restarted unless restarts are off.
    Kill,
    /// Kills the node and keeps it down until `Restart`.
    Hold,
    Pause,
    Resume,
    /// The medium stops carrying what the node writes, what it samples, or both. Cutting a medium
    /// parts its segment from all others.
    Cut {
        outgoing: bool,
        incoming: bool,
    },
    Heal,
    /// A controller that leads asks for its other instance to be elected.
    Resign,
    /// Whether this command keeps a home from asking for the lead. It lasts until the host restarts, or the plan
    /// changes. A switch outlasts an upgrade's restart.
    KeepAway(Away, bool),
}

/// The hosts that are replacements, by number.
pub type Moves = BTreeMap<u32, net::Host>;

/// For a `stop` whose bundle is of an earlier plan, or that comes during a change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Farewell {
    /// All that the host knows to be in its plan, or in one that is to come.
    pub hosts: Moves,
    pub retired: BTreeSet<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The replacements that the sender knows of, itself included.
    pub moves: Moves,
    /// Drawn when the sender first found its data directory empty. None if it has no recorder.
    pub disk: Option<u64>,
    pub view: View,
}

/// Which history a host has, as it tells one neighbour.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    /// The neighbour may not know it, if a change has added it.
    pub name: String,
    /// The last that it knows of.
    pub succession: Option<Succession>,
    /// The one that it runs, and all before it.
    pub plans: BTreeSet<u64>,
    /// Those in which it has a seat.
    pub zones: BTreeSet<u32>,
    /// Whether its data is a copy, so that it may have forgotten a change, or have one that was undone.
    pub is_put_back: bool,
    /// The zone of each of its recorders that has not found a whole store of its plan.
    pub lost_seats: Vec<u32>,
    pub starts: Starts,
    /// Those of the neighbour's that it has noted.
    pub met: Starts,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Welcome {
    /// The receiver's, as in [`Hello`].
    pub disk: Option<u64>,
    /// All that the receiver knows of.
    pub moves: Moves,
    /// Whether the receiver has never known the sender by another disk.
    pub first_disk: bool,
    pub view: View,
    /// The zones that the receiver knows to have committed something.
    #[serde(default)]
    pub begun: BTreeSet<u32>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Invitation {
    /// The disk that may begin at tick 0, if any.
    pub disk: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskStatus {
    pub host: u32,
    pub disk: u64,
    pub standing: DiskStanding,
}
