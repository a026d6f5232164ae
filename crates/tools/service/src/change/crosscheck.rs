//! A second machine works out the plan and the carried state too, so that a machine which computes wrongly cannot
//! hand over either. `change` goes on only if both machines have the same digests.

use super::groups::Division;
use super::head_start::HeadStart;
use super::hosts::Hosts;
use super::questions::{Digests, Ended, Finding, Order, Question, candidates, encode};
use crate::{Error, Tell};
use deploy::change::crosscheck::{Request, machine};
use provision::NextPlan;
use std::time::Duration;

/// How much longer than `change` the second machine may take for the state, while the streams stand still.
const LATER: Duration = Duration::from_secs(2);

pub(super) struct Crosscheck<'a> {
    next: &'a NextPlan,
    session: u64,
    head_start: Option<HeadStart>,
    prepare: Vec<u8>,
    /// The hosts that have the files for reading the logs. The first is in use.
    candidates: Vec<u32>,
    is_prepared: bool,
}

impl<'a> Crosscheck<'a> {
    pub fn new(
        cluster: &deploy::Cluster,
        next: &'a NextPlan,
        order: Order,
        head_start: Option<HeadStart>,
    ) -> Self {
        let question = Question::Prepare {
            order: order.into(),
            run: Some(next.manifest.run),
            asker: machine(),
        };
        Self {
            next,
            session: head_start.as_ref().map_or(next.manifest.run, |it| it.session),
            head_start,
            prepare: encode(&question),
            candidates: candidates(cluster),
            is_prepared: false,
        }
    }

    fn request(&self, question: Option<Vec<u8>>) -> Request {
        Request { next: self.session, unless_on: None, question }
    }

    fn name(&self) -> String {
        self.next.sites[&self.candidates[0]].name.clone()
    }

    /// Finds a host that makes the same plan. It is on `change`'s own machine only if no other host can do that.
    pub fn prepare(&mut self, hosts: &Hosts, tell: Tell) -> Result<(), Error> {
        if let Some(mut head_start) = self.head_start.take() {
            let remind =
                || tell("waiting for the host that works out the plan a second time", 0, 0);
            // Any failure shows again below.
            let _ = head_start.hand_over().map(|work| hosts.await_reply(work, None, remind));
            self.candidates.sort_by_key(|&it| Some(it) != head_start.host());
        }
        let mut outcome = Ok(());
        for unless_on in [machine(), None] {
            for _ in 0..self.candidates.len() {
                let request = Request {
                    unless_on: unless_on.clone(),
                    ..self.request(Some(self.prepare.clone()))
                };
                let (name, reply) = (self.name(), hosts.crosscheck(self.candidates[0], request));
                let remind = || {
                    tell(
                        &format!("waiting for host {name}, which works out the plan a second time"),
                        0,
                        0,
                    )
                };
                outcome = self.compare_plans(hosts.await_reply(reply, None, remind));
                if !matches!(outcome, Err(Error::NoCrosscheck { .. })) {
                    self.is_prepared = true;
                    return outcome;
                }
            }
        }
        outcome
    }

    /// Has that host replay to the present, while this machine does `work`.
    pub fn keep_up_during<T>(
        &mut self,
        hosts: &Hosts,
        groups: Option<Division>,
        work: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let reply = hosts
            .crosscheck(self.candidates[0], self.request(Some(encode(&Question::KeepUp(groups)))));
        let result = work()?;
        self.compare_plans(hosts.await_reply(reply, None, || ())).map(|()| result)
    }

    fn compare_plans(&mut self, reply: Result<net::Bytes, String>) -> Result<(), Error> {
        match self.read(reply)? {
            Finding::Plan(hash) if hash == self.next.hash() => Ok(()),
            _ => Err(Error::Disagreement { what: "plan", name: self.name() }),
        }
    }

    /// Has that host work out the state, while this machine does the same as `work`.
    pub fn end_during<T>(
        &mut self,
        hosts: &Hosts,
        ticks: Option<Vec<u64>>,
        work: impl FnOnce() -> Result<T, Error>,
    ) -> Result<(T, Ended), Error> {
        let reply =
            hosts.crosscheck(self.candidates[0], self.request(Some(encode(&Question::End(ticks)))));
        let result = work()?;
        match self.read(hosts.await_reply(reply, Some(LATER), || ()))? {
            Finding::Ended(ended) => Ok((result, ended)),
            _ => Err(Error::Disagreement { what: "state", name: self.name() }),
        }
    }

    pub fn compare(&self, own: Option<Digests>, second: &Digests) -> Result<(), Error> {
        let differ = || Error::Disagreement { what: "state", name: self.name() };
        (own.as_ref() == Some(second)).then_some(()).ok_or_else(differ)
    }

    /// After a failure, the next host has its turn.
    fn read(&mut self, reply: Result<net::Bytes, String>) -> Result<Finding, Error> {
        let finding =
            reply.and_then(|it| postcard::from_bytes(&it).map_err(|it| it.to_string())?);
        finding.map_err(|cause| {
            let name = self.name();
            self.candidates.rotate_left(1);
            Error::NoCrosscheck { name, cause }
        })
    }

    /// Ends that host's process, after a change that was not made.
    pub fn dismiss(&self, hosts: &Hosts) {
        if self.is_prepared {
            let _ = hosts.await_reply(
                hosts.crosscheck(self.candidates[0], self.request(None)),
                Some(LATER),
                || (),
            );
        }
    }
}
