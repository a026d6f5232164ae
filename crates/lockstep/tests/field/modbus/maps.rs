//! Whatever a map leaves open is refused, with its line.

use super::*;

const MODEL: &str = "type Points = enum { Normal, Reverse, Moving };
node main(track, spare, key: bool; speed: real; count: int; small: subrange [0, 9] of int; lie: Points)
returns (set: Points; total: int; unsafe: bool);
let set = lie; total = count + small; unsafe = track or spare or key or speed > 1.0; tel";

/// Each case is a map without its column `device`, and a part of the message.
const CASES: [(&str, &str); 53] = [
    ("\ntrak,coil,0", "map.csv:2: the model has no input or output `trak`"),
    ("\ntotl,holding,0", "did you mean `total`?"),
    ("\nkey,coil,0", "`key` is not a field input"),
    ("\n,coil,0", "column `signal` is empty"),
    ("\ntrack,relay,0", "`relay` is no table"),
    ("\ntrack,coil,65536", "column `address`: 65536 is outside"),
    ("\nsmall,coil,0", "needs a register"),
    ("\nset,coil,0", "`on` must say"),
    (",on\nset,discrete,0,Normal", "needs a coil or a holding register"),
    ("\nunsafe,coil,0", "has no safe value"),
    (",type\ntotal,holding,0,u16", "the safe value of `total` does not fit"),
    ("\ntrack,coil,0\ntrack,coil,1", "map.csv:3: `track` is on line 2 too"),
    (",unit_id\ntrack,coil,0,3", "map.csv:2: the column `unit_id` would be ignored"),
    (",Slave ID\ntrack,coil,0,\nspare,coil,1,3", "map.csv:3: the column `Slave ID`"),
    (",,on\ntrack,coil,0,3,true", "a column with no name"),
    (",unit\ntrack,coil,0,3\nspare,coil,1,", "map.csv:3: column `unit`: it is empty, and line 2"),
    (",unit\ntrack,coil,0,0\nspare,coil,1,2", "0 would reach every unit"),
    ("\nsmall,holding,40001", "write 0 if it is, or 0x9c41 for that very address"),
    ("\nsmall,input,300011", "number for input 10"),
    ("\ntrack,coil,00017", "number for coil 16"),
    (",on\nset,coil,0,Normal\nset,coil,0,Reverse", "shares its address with line 2"),
    (",on\nset,coil,0,Normal\ntrack,coil,0,", "shares its address"),
    (",type,order\ncount,input,1,i32,ABCD\nsmall,input,2,,", "with line 2, at input 1 to 2"),
    (",type,order\ncount,input,65535,i32,ABCD", "runs past the last address"),
    ("\nspeed,input,0", "must say f32 or f64"),
    ("\ncount,input,0", "may not fit one register"),
    (",type\nspeed,input,0,f32", "column `order` must say ABCD"),
    (",type\nspeed,input,0,u16", "reals, and only reals"),
    (",order\nsmall,input,0,DCBA", "only a value of several registers"),
    ("\nlie,input,0", "like `Normal=0 Reverse=1"),
    (",codes\nlie,input,0,Normal=1 Revers=2", "did you mean `Reverse`?"),
    (",codes\nlie,input,0,Normal=1 Reverse=1", "the code 1 twice"),
    (",codes\nlie,input,0,Normal=-1", "-1 is outside the range"),
    (",codes\nlie,input,0,Normal Reverse", "is not NAME=CODE"),
    (",codes\nset,holding,0,Normal=1", "no code for `Reverse`"),
    (",codes\nset,holding,0,Normal=1 Normal=2 Reverse=3", "two codes for `Normal`"),
    (",on\nset,coil,0,Normal", "would show Reverse and Moving alike"),
    (",on,codes\nset,coil,0,Normal\nset,holding,0,,Normal=0 Reverse=1 Moving=2", "Moving alike"),
    (",codes\nset,coil,0,Normal=1 Reverse=0", "no code for `Moving`"),
    (",codes\nlie,discrete,0,Normal=1 Reverse=2", "2 is outside the range"),
    (",codes\nsmall,input,0,1=2", "a number takes no `codes`"),
    (",type,order,writes\ntotal,holding,0,i32,ABCD,single", "so it could be torn"),
    (",max_bits\ntrack,coil,0,8\nspare,coil,1,16", "map.csv:3: an earlier row gives"),
    (",fallback\nunsafe,coil,0,keep", "column `fallback`: write safe or hold"),
    (",fallback\ntrack,coil,0,hold", "`track` is an input, so it takes no `fallback`"),
    (",fallback\nunsafe,coil,0,safe", "has no safe value"),
    (",on,fallback\nset,coil,0,Normal,hold\nset,coil,1,Reverse", "another `fallback` on line 2"),
    ("\n2,coil,0", "column `signal`: 2 is outside"),
    ("\n0,input,0", "a number under `signal` is for a coil or holding register"),
    ("\n0,coil,0\ntrack,coil,1", "this unit has no output"),
    (",route\ntrack,coil,0,tunnel", "column `route`: write direct or any"),
    (",scan_ms\ntrack,coil,0,51", "column `scan_ms`"),
    (",max_registers\n,,,8", "no signal is on 127.0.0.1:1"),
];

#[test]
fn a_wrong_or_open_map_is_refused_with_its_line() {
    let inputs = "track spare speed count small lie";
    let variables = format!("{inputs} key set total unsafe");
    let options = format!("--field {}", inputs.replace(' ', " --field "));
    let site = files(MODEL, &variables, "set,Normal\ntotal,-1");
    let refuses = |map: &str, cause: &str| {
        site.write("map.csv", map);
        site.expect(
            2,
            cause,
            &format!("plan model.lus --placement placement.csv {WIRED} {options}"),
        );
    };
    let header = "device,signal,table,address";
    for (map, cause) in CASES {
        refuses(&format!("{header}{}", map.replace('\n', "\n127.0.0.1:1,")), cause);
    }
    for device in ["127.000.000.001:1", "127.1:1", "127.0.0.1:0", "127.0.0.1 :1"] {
        refuses(&format!("{header}\n{device},track,coil,0"), "is no device");
    }
    let (first, second) = ("127.0.0.1:1,track,coil,0", "localhost:1,spare,coil,0");
    refuses(&format!("{header}\n{first}\n{second}"), "are one device");
    refuses(&format!("{first}\n{header}\n{second}"), "map.csv:1: this row is above the header");
}

#[test]
fn a_map_may_have_a_title_notes_and_hexadecimal_numbers() {
    let (site, (device, address)) = (sandbox(""), device(Limits::default()));
    let map = format!(
        "\u{feff}Hut 7;I/O list\r\n\r\nSignal;Device;Table;Address;On;Notes;# terminal;Spare;Max bits;Answer ms;Timeout ms;Watchdog ms;Route\r\n\
         track;{address};Discrete;0x3;FALSE;\"relay; up if clear\";X1;;8;5;100;280;Direct\r\n\
         aspect;{address};COIL;0;red\r\naspect;{address};coil;1.0;Green\r\n;;;;;to be wired\r\n"
    );
    site.write("map.csv", &map);
    let _run = site.spawn(&format!("{RUN} {SENSORS} {WIRED}"));
    await_start(&site);
    let _gateway = site.spawn("modbus --dir run");
    device.set(CLEAR, &[1]);
    await_words(&device, RED, &[0, 1]);
}

#[test]
fn a_value_that_does_not_fit_its_register_is_listed_as_a_fall() {
    let model = "node main(a: int) returns (x: int); let x = a + 80; tel";
    let (site, _run) = hut(
        model,
        "a x",
        "x,0",
        "--max-age-ms 600000",
        "signal,table,address,type\nx,holding,0,u16",
    );
    let (device, address) = device(Limits::default());
    let _gateway = gateway(&site, address);
    // By its first repeat, the value has been reported as written.
    for _ in 0..2 {
        device.set(Table::Holding.at(0), &[1]);
        await_words(&device, Table::Holding.at(0), &[80]);
    }
    site.ok("set --dir run a 70000");
    await_words(&device, Table::Holding.at(0), &[0]);
    site.await_event("run", "fall", &["x fell to its safe value"]);
}
