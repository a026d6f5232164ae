//! Lamps and records that take several addresses are never seen in parts.

use super::*;
use crate::Field;

const MODEL: &str = "type Aspect = enum { Red, Yellow, Green };
type Train = struct { head: subrange [0, 99] of int; tail: subrange [0, 99] of int };
node main(wanted: Aspect^2; gauge: subrange [0, 99] of int; train: Train)
returns (aspect: Aspect^2; dial: subrange [0, 99] of int; board: Train);
let aspect = wanted; dial = gauge; board = train; tel";

const OPTIONS: &str = "--field * --max-age-ms 5000";

fn station() -> Sandbox {
    files(MODEL, "wanted gauge train aspect dial board", "aspect,Red\ndial,0\nboard,0")
}

#[test]
fn a_map_on_which_a_lamp_or_record_could_be_seen_in_parts_is_refused() {
    let site = station();
    let cases = [
        (
            "1,aspect[0],coil,0,Red\n1,aspect[0],coil,8,Yellow",
            "map.csv:3: `aspect[0]` has coils apart",
        ),
        (
            "1,aspect[0],coil,0,Red\n1,aspect[1],coil,1,Green\n1,aspect[0],coil,2,Yellow",
            "map.csv:4: `aspect[0]` has coils apart",
        ),
        (
            "1,aspect[0],coil,0,,Red=0 Yellow=1 Green=1\n1,aspect[0],coil,8,Yellow",
            "show two values or a third: put its coils at neighbouring addresses",
        ),
        (
            "1,aspect[0],coil,0,Yellow\n2,aspect[0],coil,0,Green",
            "map.csv:3: `aspect[0]` has coils apart",
        ),
        (
            "1,aspect[0],coil,0,Red\n1,aspect[0],coil,8,Green\n2,aspect[0],coil,0,Red\n2,aspect[0],coil,1,Green",
            "map.csv:3: `aspect[0]` has coils apart, here and on line 2",
        ),
        (
            "1,board.head,holding,0\n1,board.tail,holding,2\n2,board.head,holding,0\n2,board.tail,holding,1\n1,train.head,input,0\n1,train.tail,input,1",
            "map.csv:3: the record `board`",
        ),
        ("1,train.head,input,0\n1,train.tail,input,2", "map.csv:3: the record `train` takes"),
        ("1,train.head,input,0\n2,train.tail,input,1", "so it could be torn"),
        (
            "1,board.head,holding,0\n1,dial,holding,1\n1,board.tail,holding,2\n1,train.head,input,0\n1,train.tail,input,1",
            "the record `board`",
        ),
    ];
    for (rows, cause) in cases {
        let rows = String::from_iter(rows.lines().map(|row| format!("\n127.0.0.1:{row}")));
        assert_refused(
            &site,
            OPTIONS,
            &format!("device,signal,table,address,on,codes{rows}"),
            &[cause],
        );
    }
}

#[test]
fn a_request_that_is_full_is_cut_before_a_record_and_not_within_it() {
    let (site, (device, address)) = (station(), device(Limits::default()));
    // Lamps would have to share one request.
    let map = "signal,table,address,fallback,max_registers
gauge,input,0,,2\ntrain.head,input,1\ntrain.tail,input,2
dial,holding,0,hold\nboard.head,holding,1,hold\nboard.tail,holding,2,hold";
    let _run = launch(&site, OPTIONS, map);
    let (_gateway, sensors) = (gateway(&site, address), Field::start(&site, ""));
    sensors.scan(r#"{"wanted": ["Red", "Red"]}"#);
    device.set(Table::Input.at(0), &[1, 2, 3]);
    await_words(&device, Table::Holding.at(0), &[1, 2, 3]);
    for access in device.take_record() {
        assert!(
            matches!((access.first.address, access.words.len()), (0, 1) | (1, 2)),
            "{access:?}"
        );
    }
}

#[test]
fn a_head_that_takes_several_writes_is_refused_and_a_repeater_is_not() {
    let (site, header) = (station(), "signal,table,address,on,unit,writes\naspect[0],coil,0,Red,1");
    for green in ["8,Green,1", "1,Green,1,single", "1,Green,2"] {
        let cause = ".csv:3: `aspect[0]` has coils apart, here and on line 2";
        assert_refused(&site, OPTIONS, &format!("{header}\naspect[0],coil,{green}"), &[cause]);
    }
    plan(
        &site,
        0,
        OPTIONS,
        "signal,table,address,on,unit\naspect[0],coil,0,Green,1\naspect[0],coil,8,Green,2",
    );
}
