//! Whether a change would leave a stream with no value, at which that stream ends for good.

use super::present::are_set;
use crate::Error;
use crate::ends::Ends;
use carry::Carry;
use deploy::Cluster;
use lustre::Model;
use reference::{Checkpoint, Interpreter, LOOK_AHEAD, Undefined};
use std::collections::BTreeMap;

pub(super) struct Carried<'a> {
    pub cluster: &'a Cluster,
    pub ends: &'a Ends,
    pub old: &'a Model,
    pub carry: &'a Carry,
    /// The old model's last, and the new model's first.
    pub states: [&'a Checkpoint; 2],
}

impl Carried<'_> {
    /// Gives the streams that would soon have no value if the inputs stayed as they are. Each is a refusal, unless it
    /// would have none by then in the old model either, or a row lets it end, or the change `keeps_state`.
    pub fn undefined(
        &self,
        model: &Model,
        new: &mut Interpreter,
        keeps_state: bool,
    ) -> Result<Vec<String>, Error> {
        let Self { cluster, carry, states: [last, first], .. } = *self;
        let undefined = follow(new, first, &carry.last_inputs(last, first, &are_set(cluster)));
        if undefined.is_empty() {
            return Ok(Vec::new());
        }
        let mut old = Interpreter::new(self.old).map_err(client::Error::from)?;
        let inputs = last.last_inputs.as_ref().unwrap_or(&last.held);
        let (anyway, streams) = (follow(&mut old, last, inputs), model.outputs());
        let (mut excused, mut refused) = (Vec::new(), Vec::new());
        for (stream, (tick, why)) in undefined {
            let name = streams[stream].name.clone();
            let earlier = carry.earlier_streams()[stream];
            let ends_anyway = earlier.is_some_and(|it| {
                self.ends.streams[it].stop().is_some()
                    || anyway.get(&it).is_some_and(|it| it.0 <= tick)
            });
            if keeps_state || ends_anyway || carry.may_end(&name) {
                excused.push(name);
            } else {
                let fault = new.fault(model, why).expect("it is not just unknown");
                refused.push((name, fault.with_place()));
            }
        }
        if refused.is_empty() { Ok(excused) } else { Err(Error::EndsStreams(refused)) }
    }
}

/// Each stream that comes to have no value, with the number of ticks before that, and why.
fn follow(
    interpreter: &mut Interpreter,
    state: &Checkpoint,
    inputs: &[Option<u64>],
) -> BTreeMap<usize, (u64, Undefined)> {
    let mut undefined = BTreeMap::new();
    interpreter.restore(state);
    for tick in 0..LOOK_AHEAD {
        for (stream, value) in interpreter.step(inputs).outputs.iter().enumerate() {
            if let Some(why) = value.err().filter(|&it| it != Undefined::Unknown) {
                undefined.entry(stream).or_insert((tick, why));
            }
        }
    }
    undefined
}
