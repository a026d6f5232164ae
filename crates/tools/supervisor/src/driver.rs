//! Runs the host's [`control::Host`]: gives it events, and carries out its actions.
//!
//! All steps are taken on the main thread, so the actions of two steps never mix.

use super::change::Staging;
use super::storage::{self, Files};
use super::{Host, change, greetings};
use anyhow::Result;
use control::RequestId;
use control::host::{Action, End, Event, Hold, Notice, Origin, PlanStatus};
use deploy::api::Welcome;
use deploy::change::{Refusal, Step};
use deploy::{Error, HostBundle, Role};
use net::lock;
use node::hold::Lease;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{Notify, oneshot, watch};

type Reply = Result<(), Refusal>;

pub struct Driver {
    machine: Mutex<control::Host>,
    /// The last request's number, and the requests that are yet to be answered.
    requests: Mutex<(RequestId, BTreeMap<RequestId, oneshot::Sender<Reply>>)>,
    /// Why the plan has ended here.
    end: Mutex<Option<Result<End>>>,
    /// The deadline may have moved, or the plan ended.
    stepped: Notify,
    pub status: watch::Sender<PlanStatus>,
    pub client: net::Client,
    pub staging: Staging,
}

/// By the clock that the controllers read their holds with.
fn now() -> Duration {
    Duration::from_nanos(node::clock::now_ns())
}

pub fn lease(Hold { limit, since, until }: Hold) -> Lease {
    Lease::new(limit, since, until)
}

impl Driver {
    pub fn start(bundle: &HostBundle, origin: Origin) -> Result<Self> {
        let (profile, mut files) = (storage::profile(bundle), Files { bundle, ports: None });
        let machine = control::Host::start(profile, origin, rand::random(), now(), &mut files);
        let machine = machine.map_err(|end| {
            if matches!(end, End::Replaced) {
                dismiss_drivers(bundle);
            }
            explain(bundle, end)
        })?;
        bundle.adopt();
        Ok(Self {
            status: watch::Sender::new(machine.plan_status()),
            machine: machine.into(),
            requests: Mutex::default(),
            end: Mutex::default(),
            stepped: Notify::new(),
            client: net::Client::new(&bundle.network)?,
            staging: Staging::default(),
        })
    }

    pub fn is_put_back(&self) -> bool {
        lock(&self.machine).is_put_back()
    }

    pub fn end(&self, end: Result<End>) {
        lock(&self.end).get_or_insert(end);
        self.stepped.notify_one();
    }

    pub fn reply(&self, request: RequestId, reply: Reply) {
        let _ = lock(&self.requests).1.remove(&request).map(|it| it.send(reply));
    }
}

/// For a host that has been replaced or retired, once its nodes have ended.
pub fn dismiss_drivers(bundle: &HostBundle) {
    if let Err(cause) = bundle.close_field() {
        tracing::warn!("end this host's drivers, which cannot be told that it is gone: {cause}");
    }
}

/// For an end after which the host does not go on.
pub fn explain(bundle: &HostBundle, end: End) -> Error {
    let (net::Host { name, generation, .. }, data) = (bundle.host(), bundle.data.display());
    Error::Refused(match end {
        End::Failed(error) => return error,
        End::Switched(_) => unreachable!("the host goes on"),
        End::Replaced => format!(
            "generation {generation} of host `{name}` has been replaced or retired, and must not run again"
        ),
        End::Overruled => format!(
            "{} is from a change that was undone; start this host on a bundle of the plan that the others run",
            bundle.dir.display()
        ),
        End::ForeignData => format!("{data} holds the data of another host or deployment"),
        End::ForeignDisks(disks) => format!(
            "the other files of {data} have not had the change that these disks are from: {}; take all files from one whole copy",
            Vec::from_iter(disks.iter().map(|it| bundle.disk_of(it).display().to_string()))
                .join(", ")
        ),
    })
}

/// Withdraws a request when its client hangs up.
struct Pending<'a>(&'a Host, RequestId);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        let &mut Self(host, request) = self;
        if lock(&host.driver.requests).1.remove(&request).is_some() {
            host.machine().step(Event::HungUp(request), now(), &mut host.files());
        }
    }
}

impl Host {
    pub(super) fn machine(&self) -> MutexGuard<'_, control::Host> {
        lock(&self.driver.machine)
    }

    pub(super) fn files(&self) -> Files<'_> {
        Files { bundle: &self.bundle, ports: self.memory().as_ref().map(|it| it.path().into()) }
    }

    pub(super) async fn request(self: &Arc<Self>, step: Step) -> Reply {
        let (sender, reply) = oneshot::channel();
        let pending = {
            let (last, waiting) = &mut *lock(&self.driver.requests);
            *last += 1;
            waiting.insert(*last, sender);
            Pending(self, *last)
        };
        self.step(Event::Request(pending.1, step));
        reply.await.expect("its sender is kept until it is used")
    }

    /// Returns the answer to an [`Event::Hello`].
    pub(super) fn step(self: &Arc<Self>, event: Event) -> Option<Result<Box<Welcome>, Error>> {
        let (actions, mut welcome) = (self.machine().step(event, now(), &mut self.files()), None);
        for action in actions {
            let host = self.clone();
            match action {
                Action::Reply(request, reply) => self.driver.reply(request, reply),
                Action::Serve(request, chore) => {
                    _ = tokio::spawn(change::serve(host, request, chore))
                }
                Action::Run(job) => self.step_after(change::run(host, job)),
                Action::Fetch { succession, with_files } => {
                    self.step_after(change::fetch(host, succession, with_files))
                }
                Action::Hold { hold, is_new } => self.end_unless(self.show_hold(hold, is_new)),
                Action::Unstage => {
                    self.events.copies.stay();
                    self.unstage()
                }
                Action::DropStagedInputs => {
                    self.end_unless(field::catalogue::Prospect::withdraw(&self.bundle.data))
                }
                Action::StartRecorders(names) => {
                    self.release(|it| it.role == Role::Recorder && names.contains(&it.name))
                }
                Action::EndRecorders => self.processes().end_recorders(),
                Action::Greet(to, hello) => self.step_after(greetings::greet(host, to, hello)),
                Action::Welcome(answer) => welcome = Some(answer),
                Action::TakeLeave(number, keeper, hello) => {
                    tokio::spawn(greetings::take_leave(host, (number, keeper), hello));
                }
                Action::Inform(number, to, hello) => {
                    tokio::spawn(async move {
                        greetings::greet_stranger(&host, (number, to), hello).await
                    });
                }
                Action::CheckLinks => self.step_after(async move { greetings::check_links(&host) }),
                Action::AskRecorders => self.step_after(greetings::ask_recorders(host)),
                Action::Tell(Notice::LaterPlan(name)) => {
                    tracing::info!("host {name} knows of a later change of plan")
                }
                Action::Tell(Notice::Waiting(wait)) => {
                    tracing::info!("{}", greetings::explain(self, &wait))
                }
                Action::Tell(Notice::CannotFollow(cause)) => {
                    tracing::warn!(
                        "the plan has been changed, and this host cannot follow yet: {cause}"
                    )
                }
                Action::Explain(wait) => {
                    let why = wait.map(|it| greetings::explain(self, &it));
                    self.processes().explain(why.as_deref());
                }
                Action::End(end) => self.driver.end(Ok(end)),
            }
        }
        self.driver.status.send_replace(self.machine().plan_status());
        self.driver.stepped.notify_one();
        welcome
    }

    fn step_after(self: &Arc<Self>, event: impl Future<Output = Event> + Send + 'static) {
        let host = self.clone();
        tokio::spawn(async move { _ = host.step(event.await) });
    }

    fn end_unless(&self, outcome: std::io::Result<()>) {
        outcome.unwrap_or_else(|error| self.driver.end(Err(error.into())));
    }

    /// For the controllers, and those that start later.
    fn show_hold(&self, hold: Option<Hold>, is_new: bool) -> std::io::Result<()> {
        if hold.is_none() {
            tracing::warn!("a change was given up");
        }
        if let Some(memory) = self.memory().as_ref() {
            match node::hold::write(memory.path(), hold.map(lease)) {
                // The ports have been deleted. The controllers start again on new ones, which get the hold first.
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => self.due.notify_one(),
                outcome => outcome?,
            }
        }
        if is_new {
            self.processes().signal_controllers(node::hold::LOOK);
        }
        Ok(())
    }

    pub(crate) fn mend_hold(&self) -> std::io::Result<()> {
        let machine = self.machine();
        if let Some(memory) = self.memory().as_ref().filter(|it| node::hold::is_damaged(it.path()))
        {
            tracing::warn!("the file `hold` beside the ports was damaged, and is written again");
            node::hold::write(memory.path(), machine.hold().map(lease))?;
        }
        Ok(())
    }

    /// Gives the machine its timer, until the plan ends here.
    pub(super) async fn await_end(self: &Arc<Self>) -> Result<End> {
        loop {
            if let Some(end) = lock(&self.driver.end).take() {
                return end;
            }
            let wait =
                self.machine().deadline().map_or(Duration::MAX, |it| it.saturating_sub(now()));
            if wait.is_zero() {
                self.step(Event::Timer);
            }
            let _ = tokio::time::timeout(wait, self.driver.stepped.notified()).await;
        }
    }
}
