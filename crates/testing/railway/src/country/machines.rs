//! A country's deployment file: servers in three data centres, and lineside machines in five regions.
//!
//! A lineside machine has no disk that is fit for a recorder. Its standby is its neighbour, which is
//! wired to the same equipment. An interlocking's standby is in the next data centre.

use rand::seq::SliceRandom;
use rand::{Rng, rngs::StdRng};
use std::ops::RangeInclusive;

/// How a generated deployment file begins, which marks it as safe to replace.
pub const HOSTS_BANNER: &str = "# The machines of a generated railway";

const CENTRES: [&str; 3] = ["dc1", "dc2", "dc3"];
/// Each region, with its round trip to the nearest data centre in milliseconds.
const REGIONS: [(&str, RangeInclusive<u32>); 5] = [
    ("east", 4..=6),
    ("south", 6..=12),
    ("west", 10..=18),
    ("middle", 16..=26),
    ("north", 34..=38),
];
const BETWEEN_CENTRES_MS: RangeInclusive<u32> = 4..=10;
const WITHIN_A_DOMAIN_MS: u32 = 2;
const LONGEST_ROUND_TRIP_MS: u32 = 40;
/// There are 400 machines for 5,000 controllers, and 20 of them in each data centre.
const MACHINES_PER_CONTROLLER: f64 = 0.08;
const MACHINES_PER_SERVER_OF_A_CENTRE: usize = 20;
const CONTROLLERS_PER_LINESIDE_CORE: usize = 18;

pub fn deployment(field: &[&str], interlockings: &[&str], rng: &mut StdRng) -> String {
    let machines =
        ((field.len() + interlockings.len()) as f64 * MACHINES_PER_CONTROLLER).round() as usize;
    let servers = CENTRES.len() * machines.div_ceil(MACHINES_PER_SERVER_OF_A_CENTRE).max(1);
    let pairs =
        (machines.saturating_sub(servers) / 2).max(REGIONS.len().min(field.len().div_ceil(8)));
    let servers = servers.max(machines.saturating_sub(2 * pairs));
    let central = data_centres(servers, interlockings, rng);
    let (regional, regions) = lineside(pairs, field, rng);
    format!(
        "{HOSTS_BANNER}. Give each its address.\nnetwork_ms = {}\ndelay = [\n{}]\nhost = [\n{}]\n",
        WITHIN_A_DOMAIN_MS / 2,
        delays(&regions, rng).concat(),
        central.concat() + &regional.concat()
    )
}

/// Traffic from a region passes its nearest data centre.
fn delays(regions: &[&str], rng: &mut StdRng) -> Vec<String> {
    // Each side of the triangle has the number of the centre opposite.
    let sides = CENTRES.map(|_| rng.random_range(BETWEEN_CENTRES_MS));
    let mut domains = Vec::from_iter(CENTRES.into_iter().zip(0..).map(|(name, at)| (name, at, 0)));
    domains.extend(
        REGIONS.map(|(name, ms)| (name, rng.random_range(0..CENTRES.len()), rng.random_range(ms))),
    );
    domains.retain(|it| CENTRES.contains(&it.0) || regions.contains(&it.0));
    let mut rows = Vec::new();
    for (place, &(a, near_a, a_ms)) in domains.iter().enumerate() {
        for &(b, near_b, b_ms) in &domains[place + 1..] {
            let trunk_ms = if near_a == near_b { 0 } else { sides[3 - near_a - near_b] };
            let ms = f64::from(LONGEST_ROUND_TRIP_MS.min(a_ms + trunk_ms + b_ms)) / 2.0;
            rows.push(format!("    {{ between = [{a:?}, {b:?}], ms = {ms} }},\n"));
        }
    }
    rows
}

/// Servers are dealt to the centres in turn. The first hold the interlockings, and the next their standbys.
fn data_centres(servers: usize, interlockings: &[&str], rng: &mut StdRng) -> Vec<String> {
    let centre = |server: usize| CENTRES[server % CENTRES.len()];
    let name = |server: usize| format!("{}-{:02}", centre(server), server / CENTRES.len());
    let dealt = servers - servers % CENTRES.len();
    let homes = interlockings.len().min(dealt);
    let standby = |home: usize| (home + homes.next_multiple_of(CENTRES.len()) + 1) % dealt;
    let row = |server: usize| {
        let held = Vec::from_iter(
            interlockings.iter().skip(server).step_by(dealt).filter(|_| server < homes),
        );
        let is_large = server < homes || (0..homes).any(|it| standby(it) == server) || rng.random();
        let standby = if server < homes {
            format!(", standby = {:?}", name(standby(server)))
        } else {
            String::new()
        };
        format!(
            "    {{ name = {:?}, domain = {:?}, cores = {}, controllers = {held:?}{standby} }},\n",
            name(server),
            centre(server),
            if is_large { 8 } else { 4 }
        )
    };
    (0..servers).map(row).collect()
}

/// Also returns the regions that have machines, which in a small railway are not all.
fn lineside(pairs: usize, field: &[&str], rng: &mut StdRng) -> (Vec<String>, Vec<&'static str>) {
    let mut held = uneven(field.len(), 2 * pairs, rng).into_iter();
    let sizes = uneven(pairs, REGIONS.len(), rng);
    let mut regions = REGIONS.map(|it| it.0);
    regions.shuffle(rng);
    let (mut rows, mut rest) = (Vec::new(), field);
    let regions = Vec::from_iter(regions.into_iter().zip(sizes).filter(|it| it.1 > 0));
    for &(region, pairs) in &regions {
        for machine in 0..2 * pairs {
            let own = rest.split_off(..held.next().unwrap_or(0)).expect("the shares add up");
            let range = own.first().zip(own.last()).map(|(first, last)| format!("{first}..{last}"));
            rows.push(format!(
                "    {{ name = \"{region}-{machine:02}\", domain = {region:?}, cores = {}, controllers = {:?}, \
                 standby = \"{region}-{:02}\", recorders = false }},\n",
                own.len().div_ceil(CONTROLLERS_PER_LINESIDE_CORE).max(1),
                range.as_slice(),
                machine ^ 1
            ));
        }
    }
    (rows, regions.into_iter().map(|it| it.0).collect())
}

/// Shares that add up to `total`, of which the largest is up to four times the smallest.
fn uneven(total: usize, shares: usize, rng: &mut StdRng) -> Vec<usize> {
    let weights = Vec::from_iter((0..shares).map(|_| rng.random_range(10..=40)));
    let (mut left, mut weight_left) = (total, weights.iter().sum::<usize>());
    let share = |weight: usize| {
        let share = (left * weight + weight_left / 2) / weight_left;
        (left, weight_left) = (left - share, weight_left - weight);
        share
    };
    weights.into_iter().map(share).collect()
}
