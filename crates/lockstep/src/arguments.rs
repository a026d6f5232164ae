//! Arguments that several commands share.

use crate::exit::BadInput;
use clap::builder::{PossibleValue, TypedValueParser};
use deploy::ModelText;
use flatten::{Begins, Graph};
use lustre::{Dialect, Error, Model, Prover, Reading, Rules};
use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::OnceLock;
use trace::PlacementRow;

#[derive(clap::Args, Clone, Debug)]
pub struct ModelArgs {
    /// The Lustre model.
    pub model: PathBuf,
    #[command(flatten)]
    pub how: ReadingArgs,
}

#[derive(clap::Args, Clone, Debug, Default)]
pub struct ReadingArgs {
    /// The main node [default: the one marked --%MAIN, else the last].
    #[arg(long, value_name = "NAME")]
    pub main: Option<String>,
    /// Follow this prover where the provers read the model differently [default: refuse that].
    #[arg(long, value_name = "PROVER", value_parser = ProverParser)]
    pub verified_with: Option<Prover>,
    /// For one area, its variables of the main node.
    #[arg(skip)]
    area: Option<Vec<String>>,
}

/// Unlike a list of possible values, it suggests no similar name, since that prover reads some models differently.
#[derive(Clone)]
struct ProverParser;

impl TypedValueParser for ProverParser {
    type Value = Prover;

    fn parse_ref(
        &self,
        command: &clap::Command,
        arg: Option<&clap::Arg>,
        value: &OsStr,
    ) -> Result<Prover, clap::Error> {
        str::parse::<Prover>.parse_ref(command, arg, value)
    }

    fn possible_values(&self) -> Option<Box<dyn Iterator<Item = PossibleValue> + '_>> {
        Some(Box::new(Prover::ALL.into_iter().map(|it| it.name().into())))
    }
}

impl ModelArgs {
    /// Reads and checks the model, and shows its warnings.
    pub fn load(&self) -> anyhow::Result<Model> {
        Ok(self.load_like(None)?.1)
    }

    /// The same by the rules of the `stored` model of a run that is to go on.
    pub fn load_like(&self, stored: Option<&ModelText>) -> anyhow::Result<(ModelText, Model)> {
        stored.into_iter().for_each(tell_if_outdated);
        warned(self.read(stored.map(|it| it.dialect).unwrap_or_default()))
    }

    /// The same for a change from the `stored` model, whose rules count only while the text, the main node and the prover are the same.
    pub fn load_after(&self, stored: &ModelText) -> anyhow::Result<(ModelText, Model)> {
        tell_if_outdated(stored);
        let kept = (stored.dialect.rules != Rules::Current).then(|| self.read(stored.dialect));
        let kept = kept.filter(|it| it.as_ref().is_ok_and(|it| it.0.is_same(stored)));
        warned(kept.unwrap_or_else(|| self.read(stored.dialect.reading.into())))
    }

    /// Shows no warning. A prover that is named replaces the dialect's.
    pub fn read(&self, Dialect { reading, rules }: Dialect) -> Result<(ModelText, Model), Error> {
        let dialect =
            Dialect { reading: self.how.verified_with.map_or(reading, Reading::Of), rules };
        let model = dialect.load(&self.model, self.how.main.as_deref())?;
        let mut text = ModelText::of(&model, dialect);
        let Some(variables) = &self.how.area else { return Ok((text, model)) };
        text.files[0].1 =
            lustre::area::text_of(&text.files[0].1, variables.iter().map(String::as_str));
        // The whole railway's warnings have been shown.
        let mut model = text.load()?;
        model.warnings.clear();
        Ok((text, model))
    }

    /// The whole railway's model, even from the text that one area has stored.
    pub fn load_whole(&self, stored: Option<&ModelText>) -> anyhow::Result<Model> {
        let (mut text, model) = self.load_like(stored)?;
        let whole = lustre::area::whole_text(&text.files[0].1).len();
        if text.files[0].1.split_off(whole).is_empty() {
            Ok(model)
        } else {
            text.load().bad_input()
        }
    }

    pub fn of_area(&self, variables: Vec<String>) -> Self {
        Self {
            model: self.model.clone(),
            how: ReadingArgs { area: Some(variables), ..self.how.clone() },
        }
    }
}

fn warned(read: Result<(ModelText, Model), Error>) -> anyhow::Result<(ModelText, Model)> {
    let (text, model) = read.bad_input()?;
    for warning in &model.warnings {
        eprintln!("{}\n", warning.render(&model.sources));
    }
    Ok((text, model))
}

pub fn tell_if_outdated(stored: &ModelText) {
    stored.outdated().inspect(|warning| eprintln!("warning: {warning}\n"));
}

/// Exactly one of the two is given.
#[derive(clap::Args, Clone, Debug)]
#[group(required = true, multiple = false)]
pub struct PlacementArgs {
    /// A CSV file with the header `signal,controller`.
    #[arg(long, value_name = "CSV")]
    pub placement: Option<PathBuf>,
    /// Let the planner place the model on this many controllers.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub controllers: Option<u32>,
    /// The file may be a pipe, so it is read once.
    #[arg(skip)]
    rows: OnceLock<Vec<PlacementRow>>,
}

impl PlacementArgs {
    pub fn new(placement: Option<PathBuf>, controllers: Option<u32>) -> Self {
        PlacementArgs { placement, controllers, rows: OnceLock::new() }
    }

    /// With only these of its file's rows.
    pub fn with_rows(&self, rows: Vec<PlacementRow>) -> Self {
        Self { placement: self.placement.clone(), controllers: None, rows: rows.into() }
    }

    /// There are none without a file.
    pub fn rows(&self) -> anyhow::Result<&[PlacementRow]> {
        if let (Some(path), None) = (&self.placement, self.rows.get()) {
            let _ = self.rows.set(trace::open_placement(path).bad_input()?);
        }
        Ok(self.rows.get().map_or(&[], Vec::as_slice))
    }

    /// The model's graph, with a block for each part that the placement puts apart.
    pub fn flatten(&self, model: &lustre::Model, memories: &[Begins]) -> anyhow::Result<Graph> {
        flatten::flatten_for(model, memories, self.rows()?).bad_input()
    }
}

/// The clocks and the plan's options. The defaults are the standard conditions.
#[derive(clap::Args, Clone, Debug)]
pub struct TimingArgs {
    /// Plan no shadows.
    #[arg(long)]
    pub no_shadows: bool,
    /// Each clock gets a fixed drift within plus or minus this.
    #[arg(long, value_name = "PPM", default_value_t = 300.0, value_parser = within(0.0, 900_000.0))]
    pub drift_ppm: f64,
    /// Each trigger is displaced by up to plus or minus this.
    #[arg(long, value_name = "MS", default_value_t = 3.0, value_parser = within(0.0, 10_000.0))]
    pub jitter_ms: f64,
    /// The period at which a medium refreshes its cells.
    #[arg(long, value_name = "MS", default_value_t = 2.0, value_parser = within(0.1, 10_000.0))]
    pub medium_ms: f64,
    /// How often a controller wakes in each tick of 20 ms.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=20))]
    pub triggers_per_tick: u32,
    #[command(flatten)]
    pub tuning: TuningArgs,
}

const TUNING: &str = "Tuning the plan (a resumed run keeps its first plan)";

/// None of these can change a value.
#[derive(clap::Args, Clone, Debug)]

pub struct TuningArgs {
    /// Size windows for this one-way delay between hosts.
    #[arg(long, help_heading = TUNING, value_name = "MS", default_value_t = 0.0, value_parser = within(0.0, 10_000.0))]
    pub network_ms: f64,
    /// Give every read this many rows beyond its delay, instead of sizing each.
    #[arg(long, help_heading = TUNING, value_name = "ROWS", value_parser = clap::value_parser!(u32).range(1..=1_000))]
    pub uniform_windows: Option<u32>,
    /// Rows that each window adds for late deliveries between hosts [default: 8].
    #[arg(long, help_heading = TUNING, value_name = "ROWS", conflicts_with = "uniform_windows", value_parser = clap::value_parser!(u32).range(0..=12))]
    pub reserve: Option<u32>,
    /// Ticks that a stage may have earned and not used [default: 4].
    #[arg(long, help_heading = TUNING, value_name = "TICKS", value_parser = clap::value_parser!(u32).range(1..=1_000))]
    pub bank: Option<u32>,
    /// Ticks that a stage may run past a stalled reader; fewer in a slow region [default: 8].
    #[arg(long, help_heading = TUNING, value_name = "TICKS", value_parser = clap::value_parser!(u32).range(0..=1_000))]
    pub ride: Option<u32>,
    /// Triggers between a controller's snapshots [default: 20].
    #[arg(long, help_heading = TUNING, value_name = "TRIGGERS", value_parser = clap::value_parser!(u32).range(1..=1_000))]
    pub snapshot_interval: Option<u32>,
    /// Operations a tick that a controller may take on as shadows [default: 200000].
    #[arg(long, help_heading = TUNING, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub shadow_operations: Option<u32>,
    /// Shorten same-tick paths that would react later than this [default: 150].
    #[arg(long, help_heading = TUNING, value_name = "MS", value_parser = clap::value_parser!(u32).range(1..))]
    pub reaction_ms: Option<u32>,
    /// The shadows' budget in multiples of the mean controller's work, instead of operations.
    #[arg(long, conflicts_with = "shadow_operations", help_heading = TUNING, value_name = "TIMES", value_parser = clap::value_parser!(u32).range(1..=1_000))]
    pub shadow_budget: Option<u32>,
}

#[derive(clap::Args, Clone, Debug)]
pub struct DirArgs {
    /// A run's directory, or a client bundle.
    #[arg(long, value_name = "DIR")]
    pub dir: PathBuf,
}

#[derive(clap::Args, Clone, Debug)]
pub struct DistanceArgs {
    /// Wait for hosts that are this far away, as `ping` shows it. Up to 400 ms needs no option.
    #[arg(long, value_name = "MS", value_parser = within(0.0, 2500.0))]
    round_trip_ms: Option<f64>,
}

impl DistanceArgs {
    pub fn round_trip(&self) -> std::time::Duration {
        std::time::Duration::from_secs_f64(self.round_trip_ms.unwrap_or(0.0) / 1e3)
    }
}

/// A parser for a number from `least` to `most`.
pub fn within(least: f64, most: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (least..=most).contains(number));
        number.ok_or_else(|| format!("expected a number from {least} to {most}"))
    }
}

/// A parser for a length of time, such as `90s` or `1h 30m`. A day has 24 hours.
pub fn duration(text: &str) -> Result<std::time::Duration, String> {
    let days = jiff::SpanRelativeTo::days_are_24_hours();
    let length = text.parse().and_then(|span: jiff::Span| span.to_duration(days));
    let length = length.ok().filter(|it| it.is_positive()).map(|it| it.unsigned_abs());
    length
        .ok_or_else(|| "expected a length of time with its unit, such as 90s, 10m, 2h or 1d".into())
}
