//! What was declared of the field outlasts every later start.

use super::{PLAN, site};

const FIELD: &str = "--field track --safe safe.csv";

#[test]
fn an_input_file_takes_no_input_out_of_the_field() {
    let site = site();
    site.ok(&format!("run {PLAN} {FIELD} --ticks 5 --dir run"));
    site.ok("backup --dir run --out monday");
    site.write("inputs.csv", &site.ok("export --dir run --inputs"));
    let refused = |command: &str| {
        site.expect(2, "--no-field track", &format!("{command} {PLAN} --inputs inputs.csv"))
    };
    refused("run --dir run");
    refused("run --dir monday");
    let _run = site.start(PLAN);
    site.await_more("run", 1);
    refused("change --dir run");
    site.ok(&format!("run {PLAN} --inputs inputs.csv --no-field track --dir monday"));
}

#[test]
fn a_resume_refuses_the_ages_that_a_first_start_refuses() {
    let site = site();
    site.ok(&format!("run {PLAN} {FIELD} --ticks 5 --dir run"));
    for options in ["--max-age-ms 10", "--medium-ms 400"] {
        for dir in ["new", "run"] {
            let run = format!("run {PLAN} {FIELD} --ticks 9 --dir {dir} {options}");
            site.expect(2, "with no fault", &run);
        }
    }
    site.ok(&format!("run {PLAN} --ticks 9 --dir run --max-age-ms 600"));
}
