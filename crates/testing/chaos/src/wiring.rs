//! Where a trial's trains and lamps are on its Modbus devices.
//!
//! Input n is discrete input n of the first device. Each controller's lamps are the coils of a unit of their own.

use crate::driven::{Driven, lamp_values};
use std::collections::BTreeMap;

/// So many units share a device, and so a cycle.
const UNITS: usize = 8;
/// The `timeout_ms` and `scan_ms` of the lamps. One gateway has the whole railway, so it is spared some writes.
pub const TIMEOUT_MS: u64 = 60;
const SCAN_MS: u64 = 30;

pub struct Wiring {
    /// Each unit's lamps, as positions in [`Driven::streams`].
    panels: Vec<Vec<usize>>,
}

impl Wiring {
    /// `homes` has the controller of each of the model's outputs.
    pub fn new(driven: &Driven, homes: &[u32]) -> Self {
        let mut panels = BTreeMap::<_, Vec<_>>::new();
        (0..)
            .zip(&driven.streams)
            .for_each(|(lamp, &it)| panels.entry(homes[it]).or_default().push(lamp));
        Self { panels: panels.into_values().collect() }
    }

    /// How many have lamps. They are numbered from 1.
    pub fn devices(&self) -> usize {
        self.panels.len().div_ceil(UNITS)
    }

    pub fn units() -> Vec<u8> {
        (1..=UNITS as u8).collect()
    }

    /// The lamp of each coil.
    pub fn lamps(&self, device: usize, unit: u8) -> &[usize] {
        &self.panels[(device - 1) * UNITS + usize::from(unit) - 1]
    }

    pub fn map(&self, driven: &Driven, graph: &flatten::Graph) -> String {
        let mut map = format!(
            "signal,device,table,address,unit,on,answer_ms,timeout_ms,watchdog_ms,scan_ms,route\n,{},,,,,1,250\n",
            name(0)
        );
        for (number, &input) in driven.inputs.iter().enumerate() {
            map += &format!("{},{},discrete,{number}\n", graph.inputs[input].column.name, name(0));
        }
        for (device, panels) in (1..).map(name).zip(self.panels.chunks(UNITS)) {
            map +=
                &format!(",{device},,,,,1,{TIMEOUT_MS},{},{SCAN_MS},direct\n", driven.watchdog_ms);
            for (unit, lamps) in (1..).zip(panels) {
                for (coil, &lamp) in lamps.iter().enumerate() {
                    let trace::Column { name, kind } = &graph.outputs[driven.streams[lamp]].column;
                    let [_, lit] = lamp_values(kind).expect("it was chosen as a lamp");
                    map += &format!("{name},{device},coil,{coil},{unit},{lit}\n");
                }
            }
        }
        map
    }
}

/// A device's name in the map. Nothing connects to it, since each gateway is given a port of its own.
pub fn name(device: usize) -> String {
    format!("127.0.0.1:{}", device + 1)
}

/// The one that `plan` advises, or else the longest that it accepts.
pub fn watchdog_ms(driven: &Driven, ages_ms: &[u64], max_age_ms: u64) -> u64 {
    let oldest = driven.streams.iter().map(|&it| ages_ms[it]).max().unwrap_or(0);
    let (longest, ample) =
        (max_age_ms.saturating_sub(oldest + 1), SCAN_MS + UNITS as u64 + TIMEOUT_MS + 1 + 200);
    longest.saturating_sub(oldest / 2).max(ample).min(longest).clamp(1, 60_000)
}
