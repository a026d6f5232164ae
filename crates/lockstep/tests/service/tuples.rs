//! The paths of calls in an equation that defines several variables.

use crate::column;
use crate::support::Sandbox;

#[test]
fn each_call_of_a_tuple_goes_by_the_variable_that_it_defines() {
    let site = Sandbox::new();
    site.write(
        "m.lus",
        "node Id(given: int) returns (same: int); let same = given; tel
        node Two(given: int) returns (p, q: int); let p = given; q = given; tel
        node m(c: bool) returns (a, b, d, e, f, g: int);
        let a, b, d, e = (Id(1), Two(2), Id(Id(3) + 1)); f, g = if c then (0, 0) else (Id(5), Id(6)); tel",
    );
    site.ok("run m.lus --controllers 1 --dir run --ticks 1");
    let paths = ["a/given", "b/given", "e/Id()/given", "e/given", "f/given", "g/given"];
    let shown = site.ok(&format!("replay --dir run {}", paths.join(" ")));
    assert_eq!(paths.map(|it| column(&shown, it)[0]), ["1", "2", "3", "4", "5", "6"]);
}
