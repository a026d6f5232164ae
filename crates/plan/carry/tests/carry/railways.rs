//! Edits to a generated railway, in which a safety code shows any wrong value in a stream.

use crate::run::{Run, after, assert_proved, confirm, csv, load, random_rows};
use railway::{Kind, Railway};

const SECTIONS: usize = 20;

fn railway() -> String {
    Railway::new(Kind::Junctions, SECTIONS, 1).unwrap().model()
}

#[test]
fn renames_and_new_constructors_change_no_value() {
    let new = (railway()
        .replace("Free, Locked", "Setting, Locked, Free")
        .replace("Red, Yellow", "Red, Lunar, Yellow"))
    .replace("phase", "stage")
    .replace("Route(", "Path(")
    .replace("telegram_", "message_")
    .replace("released_", "freed_");
    assert_proved(&railway(), &new);
}

#[test]
fn one_edited_timer_in_3200_blocks_takes_a_few_confirmations_and_keeps_all_state() {
    let old = Railway::new(Kind::Junctions, 640, 1).unwrap().model();
    let (mut run, new) =
        (Run::new(&old), load(&old.replace("CLEAR_TICKS = 10", "CLEAR_TICKS = 15")));
    random_rows(&run.model, 60).iter().for_each(|row| _ = run.step(row));
    let draft = run.draft(&new, "").unwrap();
    assert!((1..=8).contains(&csv(&draft).matches(",no,").count()));
    let carry = carry::Carry::new(&run.model, &new, &confirm(&draft), &run.checkpoint()).unwrap();
    assert_eq!(run.carried(&new, &carry).unwrap().state(), run.state());
}

#[test]
fn a_timer_in_another_unit_is_refused_in_every_section() {
    let new = (railway().replace("CLEAR_TICKS = 10", "CLEAR_TICKS = 200"))
        .replace("pre clear_for) + 1", "pre clear_for) + 20")
        .replace("speed, clear_for,", "speed, clear_for div 20,");
    let names = after(&railway(), "").questions(&new, "");
    assert_eq!(
        names.split(' ').filter(|it| it.ends_with("/clear_for")).count(),
        SECTIONS,
        "{names}"
    );
    let timers = names.split(' ').filter(|it| it.ends_with("/clear_for"));
    let rows = Vec::from_iter(timers.map(|name| format!("{name},afresh")));
    let carry = after(&railway(), "").carry_confirmed(&load(&new), &rows.join(" "));
    assert_eq!(carry.unwrap().listing().afresh.len(), SECTIONS);
}

#[test]
fn the_draft_drops_nothing_when_a_line_gains_a_section() {
    let old = Railway::new(Kind::Line, SECTIONS, 1).unwrap().model();
    let (start, last) = old.split_at(old.find("-- Section 19").unwrap());
    let heard = "SILENT -> pre telegram_18";
    let last = last.replace(heard, &format!("Converge2({heard}, SILENT -> pre telegram)"));
    let section = "busy, clear, code = Track(20, track, 0); heard = SILENT -> pre telegram_19;
        released, ready, sealed = Route(clear, heard, code);
        aspect, telegram, check = Signal(busy, ready, heard, sealed);";
    let locals =
        "busy, clear, released, ready: bool; code, sealed: int; heard, telegram: Telegram;";
    let new = format!("{start}{section}\n{last}")
        .replace("node Railway(", "node Railway(track: bool;")
        .replace("\n) returns (", "\n) returns (aspect: Aspect; check: int;")
        .replace("\nvar\n", &format!("\nvar {locals}\n"));
    assert_eq!(after(&old, ";;").listing(&new).dropped, [""; 0]);
}

#[test]
fn the_draft_restarts_nothing_when_a_limit_or_a_length_changes() {
    let (old, run) = (railway(), after(&railway(), ";;"));
    let numbers = old.lines().filter(|it| it.starts_with("const ") && !it.contains('{'));
    for line in numbers.filter(|it| !it.contains("MODULUS")) {
        let new = old.replace(line, &line.replace("= ", "= 1 + "));
        assert_eq!(run.listing(&new).afresh, [""; 0], "{line}");
    }
}

#[test]
fn the_draft_restarts_nothing_where_edited_sections_read_each_other_within_a_tick() {
    for kind in [Kind::Ring, Kind::Mesh, Kind::Emergency, Kind::Clique] {
        let old = Railway::new(kind, 2 * SECTIONS, 1).unwrap().model();
        let new = (old.replace("CLEAR_TICKS = 10", "CLEAR_TICKS = 15"))
            .replace("if not clear then InUse", "if not clear or heard.authority < 0 then InUse")
            .replace("ready and not occupied then", "not occupied then")
            .replace("so_far.train or next.train", "next.train or so_far.train");
        assert_eq!(after(&old, ";;").listing(&new).afresh, [""; 0], "{kind:?}");
    }
}
