//! Gives each hop the shortest period that its two hosts can afford.

use super::flows::ordered;
use super::hops::Hops;
use super::router::{MS_PRICE, PRICE_STEP};
use crate::hosts::Host;
use std::collections::{BTreeMap, BinaryHeap};

const PERIODS_MS: [f64; 5] = [4.0, 6.0, 10.0, 14.0, 20.0];
/// How many times a delay counts on a hop with an urgent flow.
const URGENT_WEIGHT: f64 = 4.0;

/// The busiest hosts choose first, since their longer periods may spare their neighbours any. A host
/// takes each longer period that is worth its delay, and any other while its load is over `tolerated` targets.
pub fn choose(hops: &mut Hops, targets: &[f64], tolerated: f64, hosts: &[Host]) {
    let mut of_host = BTreeMap::<usize, Vec<[u32; 2]>>::new();
    for (segment, neighbours) in (0..).zip(&hops.neighbours) {
        let own = neighbours.iter().map(|&it| ordered(segment, it));
        of_host.entry(hops.host_of[segment as usize] as usize).or_default().extend(own);
    }
    for &ends in of_host.values().flatten() {
        let least_ms = ends.map(|it| hosts[hops.host_of[it as usize] as usize].least_period_ms());
        let least_ms = if hops.is_outside(ends) { least_ms[0].max(least_ms[1]) } else { 0.0 };
        // Receipts follow entries, so a longer period here saves visits both ways.
        let is_slow = least_ms > 0.0 && hops.hops[&ends].is_to_third_recorder();
        let least_ms = if is_slow { trace::TICK_MS } else { least_ms };
        hops.set_period(ends, least_ms.max(hops.refresh_ms));
    }
    let mut hosts = Vec::from_iter(of_host);
    let load = |host: usize| hops.datagrams[host] / targets[host];
    hosts.sort_by(|a, b| load(b.0).total_cmp(&load(a.0)));
    for (host, own) in hosts {
        let mut steps = BinaryHeap::from_iter(own.into_iter().filter_map(|it| next_step(hops, it)));
        while let Some((worth, ends, step)) = steps.pop() {
            let load = hops.datagrams[host] / targets[host];
            let price = libm::exp((load.min(1.0) - 1.0) / PRICE_STEP);
            if load <= tolerated && price * worth as f64 / 1e6 < MS_PRICE {
                break;
            }
            hops.set_period(ends, PERIODS_MS[step]);
            steps.extend(next_step(hops, ends));
        }
    }
}

/// The longer period that saves a hop the most datagrams for its delay: that saving in millionths, the
/// hop, and a position in `PERIODS_MS`.
fn next_step(hops: &Hops, ends: [u32; 2]) -> Option<(u64, [u32; 2], usize)> {
    let hop = Some(&hops.hops[&ends]).filter(|_| hops.is_outside(ends))?;
    let weight = if hop.urgent_flows > 0 { URGENT_WEIGHT } else { 1.0 };
    let steps = PERIODS_MS.iter().enumerate().filter_map(|(step, &period_ms)| {
        let saved = hops.on(hop, hop.period_ms) - hops.on(hop, period_ms);
        let worth = saved / (weight * (period_ms - hop.period_ms));
        // A period that saves next to nothing would only delay.
        (saved > 0.1).then_some(((1e6 * worth) as u64, ends, step))
    });
    steps.max()
}
