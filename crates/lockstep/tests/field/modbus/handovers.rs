//! Handovers at which the two hosts cannot write the same lamps.

use super::pairs::Pair;
use super::*;

#[test]
fn a_repeater_that_is_off_leaves_the_head_with_one_writer() {
    let pair = Pair::new(Limits::default());
    let rows = [1, 2].map(|unit| format!("\naspect,coil,0,Red,{unit}\naspect,coil,1,Green,{unit}"));
    let map = format!("signal,table,address,on,unit{}", rows.concat());
    let _gateways = [0, 1].map(|side| pair.gateway_of(side, &map));
    pair.settle();
    pair.switch();
    pair.settle();
}
