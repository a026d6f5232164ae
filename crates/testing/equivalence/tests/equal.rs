//! The quick set. The `differ` example runs as many seeds as you like.

use anyhow::{Context, Result};
use equivalence::{Spread, Subject, Tally, check_seed, corpus};
use rayon::prelude::*;

fn check_seeds(count: u64, distributed: bool) -> Result<Tally> {
    let seeds = random_models::seeds(count).into_par_iter();
    let tally: Tally = seeds.map(|seed| check_seed(seed, distributed)).sum::<Result<_>>()?;
    assert!(tally.varying > tally.streams / 2 && tally.stopped > tally.streams / 50, "{tally:?}");
    Ok(tally)
}

#[test]
fn flattened_random_models_equal_the_reference() -> Result<()> {
    check_seeds(2000, false).map(drop)
}

#[test]
fn distributed_random_models_equal_the_reference() -> Result<()> {
    let tally = check_seeds(200, true)?;
    assert!(tally.models_with_shadows >= 5, "{tally:?}");
    Ok(())
}

#[test]
fn random_models_that_are_split_inside_calls_and_composites_equal_the_reference() -> Result<()> {
    let check = |seed| -> Result<usize> {
        let subject = Subject::random_in_parts(seed)?;
        subject.check_distributed(Spread::Random, seed).with_context(|| format!("seed {seed}"))?;
        Ok(subject.has_parts().into())
    };
    assert!(random_models::seeds(100).into_par_iter().map(check).sum::<Result<usize>>()? >= 62);
    Ok(())
}

#[test]
fn the_corpus_equals_the_reference_flattened_and_distributed() -> Result<()> {
    corpus::cases()?
        .par_iter()
        .filter(|case| case.verdict() != corpus::Verdict::Refused)
        .try_for_each(|case| {
            let check = || -> Result<()> {
                let subject = Subject::from_corpus(case)?;
                subject.check_flattened()?;
                subject.check_distributed(Spread::Random, 1)?;
                subject.check_distributed(Spread::Automatic(3), 1).map(drop)
            };
            check().with_context(|| case.name.clone())
        })
}

#[test]
fn a_controller_with_a_copy_of_a_detour_and_another_reader_of_it_is_planned() -> Result<()> {
    let text = "node Line(track: bool) returns (lamp: bool);
        var clear, seen, a, b, c, d, e, f, g, h, k: bool;
        let clear = not track; seen = track; a = clear xor pre pre h; b = a; c = b; d = c; e = d xor pre seen;
        f = pre e; g = pre clear xor pre pre k; h = g xor f; k = h; lamp = pre f; tel";
    let model = lustre::load_text("m", text, None)?;
    let placed = ["a d", "h", "e", "clear seen c g lamp", "track f b k"].into_iter().zip(0..);
    let rows = Vec::from_iter(placed.flat_map(|(signals, line)| {
        let row = move |it: &str| trace::PlacementRow {
            line,
            signal: it.into(),
            controller: format!("c{line}"),
        };
        signals.split(' ').map(row)
    }));
    let placement = planner::Placement::from_rows(&flatten::flatten(&model)?, &rows)?;
    let subject = Subject::new(&model, (0..100).map(|it| vec![u64::from(it % 7 < 3)]).collect())?;
    // Each turn puts other controllers together on a host.
    (0..5).try_for_each(|turn| {
        let of_block = placement.of_block.iter().map(|it| (it + turn) % 5).collect();
        subject.check_placed_on_small_hosts(&planner::Placement::numbered(5, of_block), 1)
    })
}
