//! Starts one host's nodes, restarts those that die, and answers for them over HTTP.
//!
//! No model value passes through it. It must live on the main thread's runtime, because a node dies
//! with the *thread* that started it, and that is what leaves nothing behind after a SIGKILL.

mod access;
mod addressing;
mod change;
pub mod checker;
mod claims;
pub mod crosscheck;
mod crowding;
mod devices;
mod doubts;
mod driver;
mod events;
mod faults;
mod former;
mod greetings;
mod instruments;
mod interrupts;
mod leads;
mod linker;
pub mod memory;
mod mute_recorders;
pub mod node_files;
mod outliers;
mod prestart;
mod processes;
mod prospect;
mod quota;
pub mod relief;
mod reports;
mod routes;
pub mod seconder;
mod shortcomings;
pub mod spawn;
mod storage;
pub mod upgrade;
mod upkeep;
mod watchdog;
mod witness;
mod worker;

use control::host::Origin;
use deploy::events::Fact;
use deploy::share::Member;
use deploy::{HostBundle, Role, api};
use driver::Driver;
use events::EventLog;
use instruments::Instruments;
use interrupts::{INTERRUPTS, interrupted, interrupts};
use memory::Memory;
use net::lock;
use node_files::{Catalogue, NodeFiles};
use prestart::Prestart;
pub use processes::Policy;
use processes::Processes;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use upgrade::{Bequest, Wired};
use witness::WitnessWriter;

/// Long enough for what the controllers last showed to be committed.
const SETTLING: Duration = Duration::from_millis(60);

/// For its last events to reach other hosts.
const PARTING: Duration = Duration::from_secs(1);
/// The same before an upgrade, after which the host is back at once.
const UPGRADING: Duration = Duration::from_millis(250);

/// For the answer to an order that ends the host.
const ANSWERING: Duration = Duration::from_millis(20);

/// For the runtime to pass on a signal that has come.
const DELIVERY: Duration = Duration::from_millis(1);

/// Dropping it ends every node and removes their ports.
pub struct Supervisor {
    host: Arc<Host>,
    tasks: JoinSet<anyhow::Result<()>>,
    interrupts: [Signal; 2],
    is_replaced: bool,
    _witness_writer: WitnessWriter,
}

/// What is to end.
#[derive(PartialEq, Eq)]
pub enum End {
    /// The whole run: its work is done, or `stop` was called.
    Run,
    /// This host's share, on Ctrl-C or SIGTERM. Any other hosts go on.
    Host,
    /// Its plan. Its nodes have ended, and the next plan's files are in place.
    Plan(Origin),
    /// Its plan, which is from a change that was undone.
    Overruled,
    /// This process, which is to become the installed binary.
    Upgrade,
}

/// A plan that a host is about to run.
pub struct Launch {
    pub bundle: HostBundle,
    origin: Origin,
    prestart: Prestart,
    bequest: Bequest,
    wired: Wired,
}

impl Launch {
    /// For the plan that the host has found on its disk.
    pub fn new(bundle: HostBundle) -> Self {
        Self {
            bundle,
            origin: Origin::Boot,
            prestart: Prestart::default(),
            bequest: Bequest::default(),
            wired: Wired::default(),
        }
    }

    /// The same, at most once in a process, which an upgrade may just have replaced.
    pub fn first(bundle: HostBundle) -> Self {
        let bequest = Bequest::find(&bundle);
        if !bundle.is_local() {
            shortcomings::tell(bundle.share.peers().filter(|it| it.next_hop.is_some()).count());
        }
        Self {
            origin: bequest.origin(),
            wired: bequest.wired(&bundle),
            bequest,
            ..Self::new(bundle)
        }
    }

    /// Ends the nodes that were started ahead, since the bundle has been altered.
    pub fn start_afresh(&mut self) {
        self.prestart.replace(Prestart::default());
    }
}

/// What comes after a plan.
pub enum Sequel {
    Exit,
    Next(Box<Launch>),
    /// The host has given up its plan, and is to read its files again.
    Reopen,
    /// The host is to call [`upgrade::become_installed`].
    Upgrade(Bequest),
}

/// Supervises one plan for as long as `work` does, which calls [`Supervisor::during`]. The caller has locked the
/// host's data.
pub fn run(
    launch: Launch,
    policy: Policy,
    work: impl AsyncFnOnce(&mut Supervisor) -> anyhow::Result<End>,
) -> anyhow::Result<Sequel> {
    let runtime = net::runtime()?;
    let sequel = runtime.block_on(async {
        let mut supervisor = Supervisor::new(launch, policy)?;
        let (end, host) = (work(&mut supervisor).await, supervisor.host.clone());
        host.machine().save(&mut host.files());
        match end {
            // The nodes still take commands, so the logbook stays open. The next start passes on the rest.
            Ok(End::Upgrade) => drop(tokio::time::timeout(UPGRADING, events::copy(&host)).await),
            Ok(End::Host) | Err(_) => {
                host.halt();
                part(&host, PARTING).await
            }
            Ok(End::Plan(_) | End::Overruled | End::Run) => {}
        }
        if supervisor.is_replaced {
            drop(supervisor);
            driver::dismiss_drivers(&host.bundle);
            return end.map(|_| Sequel::Exit);
        }
        match end? {
            End::Plan(origin) => return Ok(Sequel::Next(supervisor.into_successor(origin).into())),
            End::Overruled => {
                drop(supervisor);
                host.machine().give_up_plan(&mut host.files())?;
                return Ok(Sequel::Reopen);
            }
            End::Run => supervisor.finish().await,
            End::Upgrade => return supervisor.make_way().await,
            End::Host => {}
        }
        Ok(Sequel::Exit)
    });
    // A name look-up that hangs must not hold up the end.
    runtime.shutdown_background();
    sequel
}

/// What the supervisor's tasks and routes share.
struct Host {
    bundle: HostBundle,
    processes: Mutex<Processes>,
    instruments: Mutex<Instruments>,
    /// None once the supervisor has ended.
    memory: Mutex<Option<Memory>>,
    /// What its drivers were told of those ports.
    catalogue: Mutex<Catalogue>,
    /// Some node has become due to start.
    due: Notify,
    stop: Notify,
    upgrade: Notify,
    wired: Wired,
    driver: Driver,
    /// Whether the next plan's supervisor is about to take over.
    is_succeeded: AtomicBool,
    /// Whether an operator has switched leads to this host since its steward last looked.
    is_given_leads: AtomicBool,
    events: &'static EventLog,
    attempts: reports::Attempts,
    faults: faults::Faults,
    device_faults: Mutex<Vec<modbus::DeviceFault>>,
    unreached: addressing::Unreached,
    checker: checker::Reports,
    /// How many lines of [`api::ENDING`] are due. Each receiver is a client that holds that.
    ended: watch::Sender<usize>,
}

impl Host {
    fn processes(&self) -> MutexGuard<'_, Processes> {
        lock(&self.processes)
    }

    fn instruments(&self) -> MutexGuard<'_, Instruments> {
        lock(&self.instruments)
    }

    /// Samples the controllers' health, and writes down what is new in it.
    fn observe(&self) -> Vec<api::ControllerHealth> {
        let reports = self.instruments().health();
        if !self.processes().is_halted() {
            self.events.observe(self, &reports);
        }
        reports
    }

    /// Nothing is written down after this, so the host takes no more reports, doubts or orders.
    fn close_logbook(&self) {
        reports::note_the_rest(self);
        self.events.stop();
    }

    /// Ends the controllers, and then the logbook.
    fn halt(&self) {
        self.observe();
        self.processes().halt();
        // A switch may just have let the next plan's nodes go.
        self.processes().prestart.replace(Prestart::default());
        self.close_logbook();
    }

    fn memory(&self) -> MutexGuard<'_, Option<Memory>> {
        lock(&self.memory)
    }

    fn catalogue(&self) -> MutexGuard<'_, Catalogue> {
        lock(&self.catalogue)
    }

    /// Gives every node its files and its port, in a new directory or in one that was made ahead.
    fn create_ports(&self, ready: Option<NodeFiles>) -> anyhow::Result<()> {
        let bundle = &self.bundle;
        let node_files = ready.map_or_else(|| NodeFiles::new(bundle), Ok)?;
        let (path, text) = (node_files.memory.path(), node_files.catalogue.text()?);
        let (opened, joined) = rayon::join(
            || if node_files.is_open { Ok(()) } else { node_files::open(path, bundle) },
            || if node_files.has_drivers { Ok(()) } else { bundle.open_field(text) },
        );
        opened?;
        if let Err(cause) = joined {
            tracing::warn!("drivers cannot join until this is mended: {cause}");
        }
        node::hold::write(path, self.machine().hold().map(driver::lease))?;
        self.faults.mark(path)?;
        let NodeFiles { mut memory, instruments, catalogue, .. } = node_files;
        *self.catalogue() = catalogue;
        memory.take_inventory()?;
        for member @ Member { node, .. } in &bundle.share.members {
            let disk = (node.role == Role::Recorder).then(|| bundle.disk_of(&node.name));
            self.processes().place(member, memory.node_file(&node.name), disk);
        }
        self.events.follow(memory.path());
        *self.instruments() = instruments;
        *self.memory() = Some(memory);
        Ok(())
    }

    /// Lets the chosen nodes start, unless they already may.
    fn release(&self, chosen: impl Fn(&api::NodeStatus) -> bool) {
        self.processes().release(chosen);
        self.due.notify_one();
    }
}

impl Supervisor {
    fn new(
        Launch { bundle, origin, mut prestart, bequest, wired }: Launch,
        policy: Policy,
    ) -> anyhow::Result<Self> {
        let driver = Driver::start(&bundle, origin)?;
        let interrupts = interrupts()?;
        let deaths = signal(SignalKind::child())?;
        let server = net::Server::bind(
            &bundle.network,
            bundle.socket(api::supervisor(bundle.number()).port),
        )?;
        let (node_files, seat) = (prestart.take_node_files(), bundle.share.first_zone_seat());
        let (found, faults) = tokio::sync::mpsc::unbounded_channel();
        let host = Arc::new(Host {
            faults: faults::Faults::read(&bundle),
            device_faults: Mutex::default(),
            events: EventLog::of(&bundle, driver.is_put_back())?,
            bundle,
            processes: Processes::new(policy, prestart, found).into(),
            instruments: Mutex::default(),
            memory: Mutex::default(),
            catalogue: Mutex::default(),
            due: Notify::new(),
            stop: Notify::new(),
            upgrade: Notify::new(),
            wired,
            driver,
            is_succeeded: AtomicBool::new(false),
            is_given_leads: AtomicBool::new(false),
            attempts: Default::default(),
            unreached: Default::default(),
            checker: checker::Reports::new(),
            ended: watch::Sender::new(0),
        });
        host.create_ports(node_files).inspect_err(|error| faults::own_up(&host, error))?;
        bequest.give_to(&host)?;
        // Only now: any nodes that wait from here on are the next plan's.
        host.processes().adopt();
        let (doubts, resolve_doubts) = doubts::service(host.clone());
        let routes = routes::routes(host.clone())
            .merge(doubts)
            .merge(reports::routes(host.clone()))
            .merge(access::routes(host.clone()))
            .merge(change::routes(host.clone()))
            .merge(crosscheck::routes(host.clone()))
            .merge(seconder::routes(host.clone()))
            .merge(events::routes(host.clone()))
            .merge(faults::routes(host.clone()))
            .merge(relief::routes(host.clone()))
            .merge(upgrade::routes(host.clone()))
            .merge(greetings::routes(host.clone()));
        let data = host.bundle.data.clone();
        let tidy = move || (node::idle::enter(), deploy::litter::tidy(&data));
        std::thread::Builder::new().name("tidy".into()).spawn(tidy)?;
        let mut tasks = JoinSet::new();
        tasks.spawn(async { Ok(server.serve(routes).await?) });
        seat.map(|seat| tasks.spawn(checker::keep_running(host.clone(), seat)));
        tasks.spawn(upkeep::keep_running(host.clone(), deaths));
        tasks.spawn(events::keep_observing(host.clone()));
        tasks.spawn(events::keep_witnessing(host.clone()));
        tasks.spawn(events::keep_following_alarms(host.clone()));
        tasks.spawn(events::keep_copying(host.clone()));
        tasks.spawn(addressing::keep_following_names(host.clone()));
        if !host.bundle.is_local() {
            tasks.spawn(access::keep_asking(host.clone()));
            tasks.spawn(outliers::keep_telling(host.clone()));
        }
        tasks.spawn(resolve_doubts);
        tasks.spawn(former::keep_dropping(host.clone()));
        tasks.spawn(faults::keep_judging(host.clone(), faults));
        tasks.spawn(leads::keep_stewarding(host.clone()));
        tasks.spawn(devices::keep_watching(host.clone()));
        tasks.spawn(mute_recorders::keep_watching(host.clone()));
        tasks.spawn(watchdog::keep_watching(host.clone()));
        let _witness_writer = WitnessWriter::start(host.clone())?;
        // A host gets this far with a plan that it must not run only in order to fetch a later one.
        let may_fire = host.bundle.is_local() || host.bundle.check_report_cells().is_ok();
        host.release(|node| node.role != Role::Recorder && (may_fire || !node.role.fires()));
        host.step(control::host::Event::Timer);
        Ok(Self { host, tasks, is_replaced: false, interrupts, _witness_writer })
    }

    /// Supervises until `work` ends, the run fails, or someone asks for its end.
    pub async fn during(
        &mut self,
        work: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<End> {
        tokio::select! {
            // A `stop` that has been answered must not be lost to a switch.
            biased;
            () = self.host.stop.notified() => Ok(End::Run),
            outcome = work => outcome.map(|()| End::Run),
            Some(failure) = self.tasks.join_next() => {
                failure?.map(|()| End::Run).inspect_err(|error| faults::own_up(&self.host, error))
            }
            end = self.host.await_end() => match end? {
                control::host::End::Switched(origin) => Ok(End::Plan(origin)),
                control::host::End::Overruled if !self.host.bundle.runs_its_bundle() => Ok(End::Overruled),
                end => {
                    self.is_replaced = matches!(end, control::host::End::Replaced);
                    Err(driver::explain(&self.host.bundle, end).into())
                }
            },
            () = self.host.upgrade.notified() => {
                tokio::select! {
                    () = self.host.stop.notified() => Ok(End::Run),
                    () = interrupted(&mut self.interrupts) => Ok(End::Host),
                    () = tokio::time::sleep(ANSWERING) => Ok(End::Upgrade),
                }
            }
            () = interrupted(&mut self.interrupts) => Ok(End::Host),
        }
    }

    fn into_successor(self, origin: Origin) -> Launch {
        let bundle = lock(&self.host.driver.staging.bundle).take();
        let mut prestart = std::mem::take(&mut self.host.processes().prestart);
        prestart.keep(self.host.clone());
        self.host.is_succeeded.store(true, Relaxed);
        Launch {
            origin,
            prestart,
            ..Launch::new(bundle.expect("only a staged plan is switched to"))
        }
    }

    /// Ends every node for an upgrade. No handler outlasts that, so from here on an interrupt ends the process.
    async fn make_way(mut self) -> anyhow::Result<Sequel> {
        self.host.processes().end_all();
        let bequest = Bequest::of(&self.host);
        let mut interrupts = std::mem::replace(&mut self.interrupts, interrupts()?);
        drop(self);
        for kind in INTERRUPTS {
            signal_hook::flag::register_conditional_default(
                kind.as_raw_value(),
                Arc::new(true.into()),
            )?;
        }
        Ok(match tokio::time::timeout(DELIVERY, interrupted(&mut interrupts)).await {
            Ok(()) => Sequel::Exit,
            Err(_) => Sequel::Upgrade(bequest),
        })
    }

    /// Ends the controllers, so that what is saved no longer changes.
    pub async fn halt(&self) {
        self.host.halt();
        tokio::time::sleep(SETTLING).await;
    }

    /// Gives connected clients the time to read the last values, passes on the last events, and ends the other nodes.
    async fn finish(mut self) {
        self.host.ended.send_replace(1);
        let (host, bundle) = (&self.host, &self.host.bundle);
        let clients = tokio::time::timeout(api::LINGER, host.ended.closed());
        let parted = async {
            part(host, api::LINGER / 2).await;
            host.ended.send_replace(2);
        };
        // The other hosts end too, and bring their last events. By then `stop` holds it for the late ones.
        let is_keeper =
            bundle.share.has_recorders() && !host.machine().profile().neighbours.is_empty();
        let others = tokio::time::sleep(if is_keeper { PARTING } else { Duration::ZERO });
        tokio::select! {
            _ = async { tokio::join!(clients, others, parted) } => {}
            () = interrupted(&mut self.interrupts) => {}
        }
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        if self.host.is_succeeded.load(Relaxed) {
            reports::note_the_rest(&self.host);
            self.host.events.note(Fact::Replanned);
        } else {
            self.host.close_logbook();
            self.host.events.flush();
        }
        self.host.processes().end_all();
        self.host.processes().prestart = Prestart::default();
        if let Some(memory) =
            self.host.memory().take().filter(|_| !self.host.is_succeeded.load(Relaxed))
        {
            self.host.bundle.note_stop(memory.path());
        }
    }
}

/// Frees a large value on another thread. A plan has millions of parts, and nothing need wait for them.
pub fn discard(value: impl Send + 'static) {
    rayon::spawn(|| drop(value));
}

/// Passes on the last events, since the host may be off for long, or for good.
async fn part(host: &Host, limit: Duration) {
    host.close_logbook();
    let _ = tokio::time::timeout(limit, events::copy(host)).await;
}
