//! What one linker has been shown, and whom it therefore believes.

use super::{Incarnation, Notice, Retirement, Trust};
use crate::tls::has_signed;
use crate::{Credentials, Key, Tenure};
use std::collections::{BTreeMap, BTreeSet, HashMap};

#[derive(Default)]
pub struct Register {
    own_area: String,
    linked: BTreeSet<String>,
    root: Option<String>,
    areas: BTreeMap<String, Area>,
    /// By the public keys of their linkers.
    hosts: HashMap<Key, Certified>,
    /// Counts the changes to its [lasting notices](Self::notices).
    pub edition: u64,
}

struct Area {
    incarnation: Incarnation,
    /// The latest machine of each host that has been replaced, and what has shown that.
    successors: BTreeMap<u32, (Tenure, Notice)>,
    retirement: Option<Retirement>,
}

struct Certified {
    area: String,
    incarnation: u64,
    number: u32,
    tenure: Tenure,
    card: Notice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing<'a> {
    /// It is a present host of this area.
    Speaks(&'a str),
    /// It has been replaced or retired, or its area has another incarnation.
    Former,
    Unknown,
}

impl Area {
    fn new(incarnation: Incarnation) -> Self {
        Self { incarnation, successors: BTreeMap::new(), retirement: None }
    }

    fn tenure(&self, host: u32) -> Tenure {
        self.successors.get(&host).map(|it| it.0).unwrap_or_default()
    }
}

impl Register {
    /// Goes by a new plan, and by any that is staged to follow it. What it has heard must hold under those too.
    pub fn follow(&mut self, plans: impl IntoIterator<Item = Trust>, own: &Credentials) {
        let all = plans.into_iter().reduce(|mut all, mut next| {
            all.linked.append(&mut next.linked);
            all.railway.add(&next.railway);
            all
        });
        let Trust { area: own_area, linked, mut railway } = all.unwrap_or_default();
        railway.add(&railway.only(&own_area, own));
        let areas = railway.areas.into_iter().map(|(name, it)| (name, Area::new(it))).collect();
        let (root, edition) = (railway.root, self.edition + 1);
        let last = std::mem::replace(
            self,
            Self { own_area, linked, root, areas, hosts: HashMap::new(), edition },
        );
        last.notices()
            .iter()
            .chain(last.hosts.values().map(|it| &it.card))
            .for_each(|it| self.hear(it));
    }

    /// Takes a notice if it is news and true.
    pub fn hear(&mut self, notice: &Notice) {
        self.edition += u64::from(self.take(notice).is_some());
    }

    /// None unless the lasting notices have changed.
    fn take(&mut self, notice: &Notice) -> Option<()> {
        let area = match notice {
            // A plan of release 0.5.0 knows no root, so its linkers keep the first that they hear of.
            Notice::Root(root) => {
                return self.root.is_none().then(|| self.root = Some(root.clone()));
            }
            Notice::Incarnation(area, new) => return self.take_incarnation(area, new),
            Notice::Card(area, _) | Notice::Replacement(area, ..) | Notice::Retirement(area, _) => {
                self.areas.get_mut(area)?
            }
        };
        let (number, tenure) = match notice {
            Notice::Card(name, card) if !self.hosts.contains_key(&card.key) => {
                let (number, tenure) = card.holder(&area.incarnation.authority()?)?;
                let incarnation = area.incarnation.number;
                self.hosts.insert(
                    card.key,
                    Certified {
                        area: name.clone(),
                        incarnation,
                        number,
                        tenure,
                        card: notice.clone(),
                    },
                );
                (number, tenure)
            }
            &Notice::Replacement(_, number, ref host) if host.tenure() > area.tenure(number) => {
                let is_true = has_signed(
                    &area.incarnation.authority()?,
                    &host.statement(number),
                    &host.signature,
                );
                is_true.then_some((number, host.tenure()))?
            }
            Notice::Retirement(_, it)
                if area.retirement.as_ref().is_none_or(|last| last.number < it.number) =>
            {
                return it
                    .is_signed_by(&area.incarnation.authority()?)
                    .then(|| area.retirement = Some(it.clone()));
            }
            _ => return None,
        };
        (tenure > area.tenure(number))
            .then(|| _ = area.successors.insert(number, (tenure, notice.clone())))
    }

    /// Only a plan can vouch for one that the root has not signed, since nothing shows whether that has been abandoned.
    fn take_incarnation(&mut self, area: &str, new: &Incarnation) -> Option<()> {
        let known = self.areas.get(area).map_or(0, |it| it.incarnation.number);
        let is_news = area != self.own_area && self.linked.contains(area) && new.number > known;
        (is_news && new.is_signed_by(self.root.as_ref()?, area))
            .then(|| _ = self.areas.insert(area.into(), Area::new(new.clone())))
    }

    pub fn standing(&self, key: &Key) -> Standing<'_> {
        let Some(host) = self.hosts.get(key) else { return Standing::Unknown };
        let area = &self.areas[&host.area];
        let is_present = host.incarnation == area.incarnation.number
            && host.tenure >= area.tenure(host.number)
            && area.retirement.as_ref().is_none_or(|it| !it.hosts.contains(&host.number));
        if is_present { Standing::Speaks(&host.area) } else { Standing::Former }
    }

    pub fn incarnations(&self) -> BTreeMap<String, u64> {
        self.areas.iter().map(|(name, it)| (name.clone(), it.incarnation.number)).collect()
    }

    /// All that shuts a host out, in an order in which another register can take it.
    pub fn notices(&self) -> Vec<Notice> {
        let of_area = |(name, area): (&String, &Area)| {
            let incarnation = Notice::Incarnation(name.clone(), area.incarnation.clone());
            let retirement = area.retirement.clone().map(|it| Notice::Retirement(name.clone(), it));
            Vec::from_iter(
                [incarnation]
                    .into_iter()
                    .chain(area.successors.values().map(|it| it.1.clone()))
                    .chain(retirement),
            )
        };
        self.root
            .clone()
            .map(Notice::Root)
            .into_iter()
            .chain(self.areas.iter().flat_map(of_area))
            .collect()
    }
}
