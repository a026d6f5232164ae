//! Makes one event of the spells that go back to one origin.
//!
//! Each spell says what its instance waited for. A spell that waited for another controller belongs to the spell
//! that this controller was in, however long the stall took to spread.

use super::faults::Faults;
use super::groups::{LOOK_MS, Likeness, Span};
use super::hosts::{self, Absence};
use super::lines::{self, Part, lines};
use super::outages::Outage;
use super::places::Places;
use super::spells::{Spell, Subject};
use super::{AFTER_MS, Event, Grouping, controller_of, first_and_more, near, other_than, sorted};
use deploy::events::{Awaited, STALL_MS};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::discriminant;
use std::ops::Range;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause<'a> {
    /// A position in [`Faults::all`].
    Fault(usize),
    Host(&'a str),
}

struct Stall<'a> {
    /// The origin is the first.
    spells: Vec<&'a Spell<'a>>,
    cause: Option<Cause<'a>>,
}

/// What may have caused a stall.
pub(super) struct Suspects<'a> {
    pub faults: &'a Faults<'a>,
    pub absences: &'a [Absence<'a>],
}

pub(super) fn events<'a>(
    (spells, outages): (&'a [Spell], &'a [Outage]),
    suspects: &Suspects<'a>,
    places: &Places<'a>,
    grouping: Grouping,
) -> Vec<Event> {
    let stalls = trace_to_origins(spells, suspects, places);
    let stalls = match grouping {
        Grouping::Together => join(stalls),
        Grouping::Apart => {
            Vec::from_iter(stalls.into_iter().flat_map(|Stall { spells, cause }| {
                spells.into_iter().map(move |it| Stall { spells: vec![it], cause })
            }))
        }
    };
    let (mut of_spell, mut unnoted) = (HashMap::<_, Vec<_>>::new(), Vec::new());
    for outage in outages {
        match outage.spell {
            Some(at) => of_spell.entry(std::ptr::from_ref(&spells[at])).or_default().push(outage),
            None => unnoted.push(outage),
        }
    }
    let mut all = Vec::new();
    for stall in &stalls {
        let noted = stall.spells.iter().filter(|it| it.streams > 0 && !it.is_decided);
        let saved = stall.spells.iter().flat_map(|&it| of_spell.get(&std::ptr::from_ref(it)));
        let parts = noted
            .map(|it| Part::noted(it))
            .chain(saved.flatten().map(|it| Part::saved(it, spells)));
        for line in lines(parts.collect(), |_, _| true) {
            all.push(stall.event(&line, suspects));
        }
    }
    let mut by_cause = BTreeMap::<_, Vec<_>>::new();
    for outage in unnoted {
        let cause = suspects.of_unnoted(outage, places);
        by_cause.entry(cause).or_default().push(Part::saved(outage, spells));
    }
    for (cause, parts) in by_cause {
        let coincides = |first: &Part, it: &Part| {
            grouping == Grouping::Together
                && (cause.is_some()
                    || it.began <= first.began + LOOK_MS
                        && it.ended.abs_diff(first.ended) <= LOOK_MS)
        };
        let stall = Stall { spells: Vec::new(), cause };
        all.extend(lines(parts, coincides).iter().map(|it| stall.event(it, suspects)));
    }
    all
}

fn trace_to_origins<'a>(
    spells: &'a [Spell],
    suspects: &Suspects<'a>,
    places: &Places<'a>,
) -> Vec<Stall<'a>> {
    // By controller, start and position: the spells that wait for it, and its own.
    let (mut waiting, mut own) = (Vec::new(), Vec::new());
    for (at, spell) in spells.iter().enumerate() {
        waiting.extend(
            spell.awaited_controller(places).map(|controller| (controller, spell.span.began(), at)),
        );
        own.push((controller_of(&spell.node), spell.span.began(), at));
    }
    waiting.sort_unstable();
    own.sort_unstable();
    let begun_within = |index: &[(&str, u64, usize)], spell: &Spell, until: u64| {
        let before =
            |time| index.partition_point(|it| (it.0, it.1) < (controller_of(&spell.node), time));
        let found = &index[before(spell.span.began().saturating_sub(LOOK_MS))..before(until)];
        Vec::from_iter(found.iter().map(|it| it.2))
    };

    // The surest origins come first: an instance with a fault of its own, and then a wait for no controller.
    let mut origins =
        Vec::from_iter(spells.iter().enumerate().map(|(at, it)| (at, suspects.own(it))));
    origins.sort_by_cached_key(|&(at, cause)| {
        (cause.is_none(), spells[at].awaited_controller(places).is_some(), spells[at].span.began())
    });
    let (mut stalls, mut is_taken) = (Vec::new(), vec![false; spells.len()]);
    origins.iter().for_each(|&(at, cause)| is_taken[at] = cause.is_some());
    // The leader's own accounts of a stall that a recorder's host saw too. They join no other origin.
    let accounts = |spell: &Spell| match spell.subject {
        Subject::Unsaved(_) => begun_within(&own, spell, spell.span.began() + LOOK_MS),
        _ => Vec::new(),
    };
    let witnessed = BTreeSet::from_iter(spells.iter().flat_map(accounts));
    let mut upstream = vec![None; spells.len()];
    for (at, spell) in spells.iter().enumerate() {
        begun_within(&waiting, spell, spell.span.ended)
            .into_iter()
            .for_each(|it| upstream[it] = Some(at));
    }
    for (mut origin, cause) in origins {
        if cause.is_none() {
            if is_taken[origin] {
                continue;
            }
            // Spells are dated too coarsely for the earliest to be the origin.
            let ends = end_of_chain(origin, |at| upstream[at].filter(|&it| !is_taken[it]));
            let merit = |&at: &usize| {
                (suspects.awaited(&spells[at], places).is_none(), spells[at].span.began())
            };
            origin = ends.into_iter().min_by_key(merit).unwrap_or(origin);
        }
        is_taken[origin] = true;
        let (mut members, mut done) = (vec![&spells[origin]], 0);
        while let Some(&spell) = members.get(done) {
            let mut next = begun_within(&waiting, spell, spell.span.ended);
            next.retain(|at| !witnessed.contains(at));
            next.extend(accounts(spell));
            next.retain(|&at| !std::mem::replace(&mut is_taken[at], true));
            members.extend(next.into_iter().map(|at| &spells[at]));
            done += 1;
        }
        stalls.push(Stall {
            cause: cause.or_else(|| suspects.awaited(members[0], places)),
            spells: members,
        });
    }
    stalls
}

/// The last element, or all of the circle in which the chain ends.
fn end_of_chain(first: usize, next: impl Fn(usize) -> Option<usize>) -> Vec<usize> {
    let mut chain = vec![first];
    while let Some(further) = next(chain[chain.len() - 1]) {
        if let Some(again) = chain.iter().position(|&it| it == further) {
            return chain.split_off(again);
        }
        chain.push(further);
    }
    chain.split_off(chain.len() - 1)
}

/// Joins those that have one cause and overlap, and those without a cause that coincide.
fn join(stalls: Vec<Stall>) -> Vec<Stall> {
    let (mut caused, others): (Vec<_>, Vec<_>) =
        stalls.into_iter().partition(|it| it.cause.is_some());
    caused.sort_by_cached_key(|it| (it.cause, it.span().began()));
    let (mut all, mut ended) = (Vec::<Stall>::new(), 0);
    for stall in caused {
        let span = stall.span();
        if let Some(last) =
            all.last_mut().filter(|it| it.cause == stall.cause && span.began() <= ended)
        {
            last.spells.extend(stall.spells);
            ended = span.ended.max(ended);
        } else {
            all.push(stall);
            ended = span.ended;
        }
    }
    let groups = Grouping::Together.join_within(LOOK_MS, others, |it| {
        let origin = it.spells[0];
        Likeness(origin.span, origin.awaited.map(discriminant), (&origin.node, origin.subject))
    });
    let spells = groups.into_iter().map(|it| it.1.into_iter().flat_map(|it| it.spells).collect());
    all.extend(spells.map(|spells| Stall { spells, cause: None }));
    all
}

fn times(spell: &Spell) -> Range<u64> {
    spell.span.began()..spell.span.ended
}

impl<'a> Suspects<'a> {
    /// A fault of the spell's own instance, or an absence of its host while it did not run.
    fn own(&self, spell: &Spell<'a>) -> Option<Cause<'a>> {
        if spell.is_vacancy {
            return Some(Cause::Host(spell.host));
        }
        let has_stopped = spell.awaited == Some(&Awaited::Itself);
        self.likeliest(
            times(spell),
            |node| node == spell.node,
            |it| has_stopped && it.host == spell.host,
        )
    }

    /// A fault of the kind of node that the spell waited for, or a silence that its own host heard.
    fn awaited(&self, spell: &Spell, places: &Places) -> Option<Cause<'a>> {
        let (prefixes, crosses_hosts): (&[_], _) = match spell.awaited {
            Some(Awaited::Itself | Awaited::Change) => return None,
            Some(Awaited::Recorders) => (&["rec-", "med-"], true),
            Some(Awaited::Input(_)) => (&["feed-", "med-"], false),
            Some(Awaited::Controller(_)) | None => (&[""], true),
        };
        let is_heard_here =
            |it: &Absence| crosses_hosts && it.span.first.host == spell.host && !it.is_standstill();
        // If a whole zone is dead, nobody has recorded the stall of the awaited controller.
        let of_awaited = spell.awaited_controller(places).and_then(|home| {
            let hosts = [home, &other_than(home)]
                .map(|it| places.instance(spell.term.plan, it).map(|it| it.host.to_owned()));
            let is_its = |it: &Absence| {
                is_heard_here(it) && hosts.iter().flatten().any(|host| host == it.host)
            };
            self.likeliest(times(spell), |_| false, is_its)
        });
        of_awaited.or_else(|| {
            self.likeliest(
                times(spell),
                |node| prefixes.iter().any(|it| node.starts_with(it)),
                is_heard_here,
            )
        })
    }

    /// A fault of either instance, or an absence of either's host.
    fn of_unnoted(&self, outage: &Outage, places: &Places) -> Option<Cause<'a>> {
        let names = [outage.controller.to_owned(), other_than(outage.controller)];
        let is_on = |host, name: &String| {
            places.instance(outage.plan, name).is_some_and(|it| it.host == host)
        };
        self.likeliest(
            outage.began..outage.ended,
            |node| controller_of(node) == outage.controller,
            |it| names.iter().any(|name| is_on(it.host.to_owned(), name)),
        )
    }

    /// Of those that began with the spell, the one that lasted through most of it. A fault that was over is no cause.
    fn likeliest(
        &self,
        Range { start: began, end }: Range<u64>,
        of_node: impl Fn(&str) -> bool,
        of_host: impl Fn(&Absence) -> bool,
    ) -> Option<Cause<'a>> {
        let faults = &self.faults.all;
        let faults = near(faults, |it| it.began.at, began).map(|at| (at, &faults[at]));
        let faults = faults.filter(|(_, it)| of_node(it.node));
        let faults = faults.map(|(at, it)| (Cause::Fault(at), it.began.at, it.stalls_until()));
        let absences = self.absences[near(self.absences, |it| it.span.began(), began)].iter();
        let absences = absences
            .filter(|it| of_host(it))
            .map(|it| (Cause::Host(it.host), it.span.began(), it.span.ended));
        // Its end is seen a moment late, so all that last until then are as good.
        let end = end.saturating_sub(AFTER_MS);
        let lasting = absences.chain(faults).filter(|it| it.2 >= began + STALL_MS / 2);
        let is_fault = |cause| matches!(cause, Cause::Fault(_));
        Some(
            lasting
                .max_by_key(|it| (it.2.min(end), is_fault(it.0), Reverse(it.1.abs_diff(began))))?
                .0,
        )
    }
}

impl<'a> Stall<'a> {
    fn span(&self) -> Span<'a> {
        Span::over(self.spells.iter().map(|it| it.span))
    }

    fn event(&self, parts: &[Part], Suspects { faults, absences }: &Suspects) -> Event {
        let mut event = lines::event(parts);
        let origin = self.spells.first();
        event.text += &match (self.cause, origin.and_then(|it| it.awaited)) {
            (Some(Cause::Fault(at)), _) => {
                let fault = &faults.all[at];
                event.nodes.push(fault.node.into());
                format!(", after {} {}", faults.label(fault.node, fault.began.at), fault.words())
            }
            (Some(Cause::Host(host)), _) => {
                event.hosts.push(host.into());
                let near = &absences[near(
                    absences,
                    |it| it.span.began(),
                    origin.map_or(parts[0].began, |it| it.span.began()),
                )];
                let stood_still = near.iter().any(|it| it.host == host && it.is_standstill());
                format!(
                    ", after {} {}",
                    hosts::name(&[host]),
                    if stood_still { "stood still" } else { "fell silent" }
                )
            }
            (None, Some(Awaited::Recorders)) => ", waiting for the recorders".into(),
            (None, Some(Awaited::Change)) => ", held by a change".into(),
            (None, Some(Awaited::Input(_))) => {
                event.signals = sorted(self.spells.iter().filter_map(|it| match it.awaited? {
                    Awaited::Input(input) => Some(input),
                    _ => None,
                }));
                format!(", waiting for input {}", first_and_more(&event.signals))
            }
            (None, _) => String::new(),
        };
        if let Some(host) = lines::doubter(parts) {
            event.text += &format!(", as far as host {host} can tell");
        }
        event
    }
}
