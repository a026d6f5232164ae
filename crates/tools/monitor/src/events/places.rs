//! Where each instance was, under any plan.

use super::context::Context;
use super::timeline::Timeline;
use super::words::controller_of;
use deploy::events::Fact;
use std::collections::HashMap;

#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    pub host: &'a str,
    pub segment: u32,
}

/// Each key begins with the plan.
#[derive(Default)]
pub(super) struct Places<'a> {
    instances: HashMap<(u64, &'a str), Place<'a>>,
    controllers: HashMap<(u64, u32), &'a str>,
}

impl<'a> Places<'a> {
    pub fn of(timeline: &Timeline<'a>, context: &Context<'a>) -> Self {
        let (mut all, manifest) = (Self::default(), context.manifest);
        for (node, number) in manifest.nodes.iter().zip(0..).filter(|it| it.0.role.fires()) {
            let host = context.hosts.get(&node.host).copied().unwrap_or_default();
            all.instances.insert((manifest.run, &node.name), Place { host, segment: node.segment });
            all.controllers.insert((manifest.run, number), controller_of(&node.name));
        }
        for seen in &timeline.all {
            let &Fact::Placed { plan, ref instances } = seen.fact else { continue };
            for it in instances {
                all.instances
                    .insert((plan, &it.node), Place { host: seen.host, segment: it.segment });
                all.controllers.insert((plan, it.controller), controller_of(&it.node));
            }
        }
        all
    }

    pub fn instance<'b>(&'b self, plan: u64, name: &'b str) -> Option<Place<'b>> {
        self.instances.get(&(plan, name)).copied()
    }

    pub fn controller(&self, plan: u64, number: u32) -> Option<&'a str> {
        self.controllers.get(&(plan, number)).copied()
    }
}
