//! The migration file, as `change` drafts it and as engineers hand it back.

use crate::run::{Run, after, csv, load, main_of, open};
use carry::{Carry, Refusal};

fn text(set: &str) -> String {
    let body =
        format!("var on: bool; let on = {set}; y[i] = Latch(on, v = i + 1); n = Count(1); tel");
    main_of("y: bool^3; n: int", &body)
}

/// Three locks are set, and what sets them is edited.
fn edited() -> (Run, String) {
    let run = after(&text("a"), "a=true; a=false");
    let draft = csv(&run.draft(&load(&text("a and b")), "").unwrap());
    (run, draft)
}

fn change(run: &Run, file: &str) -> Result<String, Refusal> {
    let model = load(&text("a and b"));
    let carry = Carry::new(&run.model, &model, &open(file)?, &run.checkpoint())?;
    Ok(run.carried(&model, &carry)?.ticks(""))
}

const KEPT: &str = "n=3 y[0]=true y[1]=true y[2]=true";

#[test]
fn unedited_state_behind_an_edit_is_listed_under_one_row_that_names_the_edit() {
    let (run, draft) = edited();
    let lines = Vec::from_iter(draft.lines().skip(3));
    assert!(lines[0].starts_with("group 1,keep,no,,") && lines[0].contains("depends on `on`"));
    assert!(lines[1].starts_with("y[0]/q,,,group 1,") && lines.len() == 4, "{draft}");
    assert_eq!(change(&run, &draft.replace(",no,", ",yes,")).unwrap(), KEPT);
}

#[test]
fn a_row_that_is_not_confirmed_is_refused_with_its_line() {
    let (run, draft) = edited();
    let withheld = draft.replace(",no,", ",yes,").replace("y[1]/q,,,", "y[1]/q,,no,");
    for (file, line) in [(draft.replace(",no,", ",,"), 4), (draft, 4), (withheld, 6)] {
        let Err(Refusal::Unconfirmed(next)) = change(&run, &file) else { panic!("{file}") };
        assert_eq!(next.unconfirmed_lines(), Some([line].into()));
    }
}

#[test]
fn a_group_covers_only_the_names_under_it_and_the_next_draft_keeps_its_confirmation() {
    let (run, draft) = edited();
    let confirmed = draft.replace(",no,", ",yes,");
    let file = Vec::from_iter(confirmed.lines().filter(|it| !it.starts_with("y[1]"))).join("\n");
    let Err(Refusal::Unconfirmed(next)) = change(&run, &file) else { panic!("{file}") };
    let open = next.rows.iter().filter(|it| !it.is_confirmed());
    assert_eq!(Vec::from_iter(open.map(|it| &it.signal)), ["y[1]/q"]);
    assert_eq!(next.unconfirmed_lines(), None);
}

#[test]
fn a_name_under_a_group_may_have_its_own_answer() {
    let (run, draft) = edited();
    let file = draft.replace(",no,", ",yes,").replace("y[1]/q,,", "y[1]/q,false,");
    assert_eq!(change(&run, &file).unwrap(), "n=3 y[0]=true y[1]=false y[2]=true");
}

#[test]
fn a_draft_reads_the_same_after_a_spreadsheet_has_sorted_and_saved_it() {
    let (run, draft) = edited();
    let draft = draft.replace(",no,", ",Yes,").replace("y[1]/q,,", "y[1]/q,TRUE,");
    let mut lines = Vec::from_iter(draft.lines().map(|it| it.replacen(',', ";", 4) + ";"));
    lines[0] = lines[0].to_uppercase() + "Checked by";
    lines[1..].sort_by(|a, b| b.cmp(a));
    assert_eq!(change(&run, &format!("\u{feff}{}\r\n;;;;\r\n", lines.join("\r\n"))).unwrap(), KEPT);
}

#[test]
fn a_draft_holds_only_for_the_two_models_that_it_names() {
    let file = open(&edited().1).unwrap();
    let check = |old: &str, new: &str| file.check_models(&[old.into(), new.into()]);
    check("sha256:01", "sha256:02").unwrap();
    assert!(check("sha256:02", "sha256:02").unwrap_err().to_string().contains("another old model"));
    assert!(check("sha256:01", "sha256:03").unwrap_err().to_string().contains("another new model"));
}

#[test]
fn a_damaged_draft_is_refused_with_the_cause() {
    let (run, draft) = edited();
    let draft = draft.replace(",no,", ",yes,");
    let without = |word| Vec::from_iter(draft.lines().filter(|it| !it.contains(word))).join("\n");
    let mut sorted = Vec::from_iter(draft.lines());
    sorted.sort_unstable();
    for (file, message) in [
        (without("sha256"), "it needs the draft's rows `old model` and `new model`"),
        (without(",yes,"), ":4: no group is `group 1`"),
        (sorted.join("\n"), "above the header"),
        (draft.replace(",yes,", ",maybe,"), ":4: `confirmed` is `yes` or `no`"),
        (draft.replace("/q,,", "/q,false,"), ":4: each name under this group has its own `from`"),
        (draft.replace("1,keep,", "1,as listed,"), ":5: a row needs a `signal` and a `from`"),
        (draft.replace("1,keep,", "1,drop,"), "only old state is dropped"),
        (draft.clone() + "y*,afresh,yes\n", ":8: a drafted file has no patterns"),
        (draft.clone() + "y[0]/q,afresh,yes\n", ":8: `y[0]/q` is also on line 5"),
        (draft.clone() + "y[0],false,yes\n", ":8: no `pre` remembers `y[0]`"),
    ] {
        let refusal = change(&run, &file).unwrap_err().to_string();
        assert!(refusal.contains(message), "{refusal}");
    }
}

#[test]
fn a_plain_file_is_enough_only_if_it_names_each_state_in_full() {
    let (run, new) = (edited().0, text("a and b"));
    for rows in ["*,*", "y,y", "y*,keep", "y[0]/q,y[0]/q y[1]/q,y[1]/q"] {
        run.assert_asked(&new, rows, "y[2]/q");
    }
    assert_eq!(run.changed(&new, "y[0]/q,y[0]/q y[1]/q,keep y[2]/q,true").ticks(""), KEPT);
}

#[test]
fn a_row_for_proved_state_takes_the_proof_from_all_that_depends_on_it() {
    let text = main_of("x: bool; n: int", "let n = Count(1); x = Latch(n > 9, rel); tel");
    assert_eq!(after(&text, "").suggestions(&text, "n/n,40"), "x/q,keep");
}

#[test]
fn a_row_renames_a_stream_to_the_name_of_a_stream_that_is_dropped() {
    let run = after(&main_of("p, q: bool", "let p = a; q = b; tel"), "");
    let new = load(&main_of("p: bool", "let p = b; tel"));
    assert_eq!(run.carry(&new, "").unwrap().streams(), [Some(0)]);
    assert_eq!(run.carry(&new, "p,q").unwrap().streams(), [Some(1)]);
}

#[test]
fn two_inputs_that_come_from_one_old_input_are_not_taken_to_stay_equal() {
    let text = |inputs, set| {
        format!("node m({inputs}: bool) returns (x: bool); let x = {set} or (false -> pre x); tel")
    };
    assert_eq!(after(&text("a", "a"), "").questions(&text("a, b", "b"), "b,a"), "x");
}
