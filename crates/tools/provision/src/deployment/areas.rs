//! The areas of a deployment file. Each one's hosts make a deployment of their own.

use super::ranges::NaturalOrder;
use super::{Deployment, is_name, refusal};
use deploy::Error;
use std::collections::{BTreeSet, HashSet, VecDeque};

impl Deployment {
    /// There are none if no host names one.
    pub fn areas(&self) -> BTreeSet<&str> {
        self.hosts.iter().filter_map(|it| it.area.as_deref()).collect()
    }

    pub(super) fn check_areas(&self) -> Result<(), String> {
        let areas = self.areas();
        if let Some(area) = areas.iter().find(|it| !is_name(it)) {
            return Err(format!(
                "`{area}` cannot name an area: use letters, digits, `.`, `-` and `_`"
            ));
        }
        match self.hosts.iter().find(|it| it.area.is_none() && !areas.is_empty()) {
            Some(host) => Err(format!(
                "host `{}` has no `area`; give one to every host, or to none",
                host.name
            )),
            None => Ok(()),
        }
    }

    /// The file as it would be with only this area's hosts.
    pub fn of_area(&self, area: &str) -> Result<Self, Error> {
        let mut part = self.clone();
        part.hosts.retain(|it| it.area.as_deref() == Some(area));
        if part.hosts.is_empty() {
            let hint = trace::Hint::new(area, self.areas());
            return Err(refusal(&self.path, format!("no host is in an area `{area}`{hint}")));
        }
        let domains = HashSet::<String>::from_iter(part.domains().map(String::from));
        part.delays.retain(|it| it.between.iter().all(|domain| domains.contains(domain)));
        part.check().map_err(|cause| refusal(&self.path, format!("in area `{area}`: {cause}")))?;
        Ok(part)
    }

    /// Each controller's area. A controller that no host names is in the area of those that `wires` join it to.
    pub fn areas_of(
        &self,
        controllers: &[String],
        wires: impl Iterator<Item = (u32, u32)>,
    ) -> Result<Vec<&str>, Error> {
        let (order, mut holders) = (NaturalOrder::of(controllers), vec![None; controllers.len()]);
        for host in &self.hosts {
            for item in host.controllers.iter().flatten() {
                let named = order.range(item.trim());
                let named = named.map_err(|cause| {
                    refusal(&self.path, format!("host `{}`: {cause}", host.name))
                })?;
                for controller in named.iter().map(|&it| it as usize) {
                    if let Some(other) =
                        holders[controller].replace(host).filter(|it| it.area != host.area)
                    {
                        let cause = format!(
                            "`{}` is on both `{}` and `{}`",
                            controllers[controller], other.name, host.name
                        );
                        return Err(refusal(&self.path, cause));
                    }
                }
            }
        }
        let mut neighbours = vec![BTreeSet::new(); controllers.len()];
        for (from, to) in wires {
            neighbours[from as usize].insert(to as usize);
            neighbours[to as usize].insert(from as usize);
        }
        let mut reached =
            VecDeque::from_iter((0..holders.len()).filter(|&it| holders[it].is_some()));
        while let Some(controller) = reached.pop_front() {
            for &next in &neighbours[controller] {
                if holders[next].is_none() {
                    holders[next] = holders[controller];
                    reached.push_back(next);
                }
            }
        }
        let areas = holders.iter().zip(controllers).map(|(host, name)| {
            let cause = || format!("`{name}` is in no area; name it, or a controller that it is wired to, in the `controllers` of a host");
            host.and_then(|it| it.area.as_deref()).ok_or_else(|| refusal(&self.path, cause()))
        });
        areas.collect()
    }

    /// The address and base port of each host of these areas. None stands for the one area of a file that names none.
    pub fn link_peers(&self, areas: &BTreeSet<&Option<String>>) -> BTreeSet<(String, u16)> {
        let hosts = self.hosts().into_values().zip(&self.hosts);
        hosts
            .filter(|it| areas.contains(&it.1.area))
            .map(|(host, _)| (host.address, host.base_port))
            .collect()
    }

    /// The longest one-way delay between two hosts of these areas.
    pub fn longest_delay_ms(&self, areas: &BTreeSet<&Option<String>>) -> f64 {
        let domains = HashSet::<_>::from_iter(
            self.hosts.iter().filter(|it| areas.contains(&it.area)).map(|it| it.domain()),
        );
        let delays = self
            .delays
            .iter()
            .filter(|it| it.between.iter().all(|domain| domains.contains(&**domain)));
        delays.map(|it| it.ms).fold(self.network_ms(), f64::max)
    }
}
