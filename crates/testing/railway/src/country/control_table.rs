//! A station's routes, and the node that interlocks them.
//!
//! A station is a grid of sections, called cells, numbered across its tracks and then along them. A
//! route starts at a cell's signal and runs along the grid, changing track wherever it likes. Those
//! cells have points. Two routes conflict if they share a cell.

use rand::{Rng, rngs::StdRng};
use std::collections::BTreeSet;

/// The most operations in a station's block.
const OPERATIONS: usize = 100_000;
/// Upper bounds on what the node spends on a cell, on a route, and on each cell of a route.
const CELL_OPERATIONS: usize = 48;
const ROUTE_OPERATIONS: usize = 28;
const STEP_OPERATIONS: usize = 4;
/// The chance that a route changes track at a cell.
const TURNOUTS: f64 = 0.6;

pub struct ControlTable {
    /// For each cell, the routes over it.
    users: Vec<Vec<usize>>,
    routes: Vec<Vec<Step>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Step {
    cell: usize,
    /// Whether the route changes track here.
    reverse: bool,
}

impl ControlTable {
    /// Each signal gets about a route for every two tracks, as far as the operations allow.
    pub fn new(cells: usize, rng: &mut StdRng) -> Self {
        let tracks = cells.isqrt();
        let mut table = Self { users: vec![Vec::new(); cells], routes: Vec::new() };
        let mut operations = cells * CELL_OPERATIONS;
        for entry in (0..cells).cycle().take(cells * (tracks / 2 + 1)) {
            let route = draw_route(entry, tracks, cells, rng);
            let cost = ROUTE_OPERATIONS
                + STEP_OPERATIONS * route.len()
                + 2 * table.conflicts(&route).len();
            if operations + cost <= OPERATIONS && !table.routes.contains(&route) {
                operations += cost;
                route.iter().for_each(|step| table.users[step.cell].push(table.routes.len()));
                table.routes.push(route);
            }
        }
        table
    }

    pub fn cells(&self) -> usize {
        self.users.len()
    }

    pub fn routes(&self) -> usize {
        self.routes.len()
    }

    pub fn has_points(&self, cell: usize) -> bool {
        self.reversing(cell).next().is_some()
    }

    /// The routes that need this cell's points reversed.
    fn reversing(&self, cell: usize) -> impl Iterator<Item = &usize> {
        self.users[cell]
            .iter()
            .filter(move |&&it| self.routes[it].contains(&Step { cell, reverse: true }))
    }

    fn conflicts(&self, route: &[Step]) -> BTreeSet<usize> {
        route.iter().flat_map(|step| &self.users[step.cell]).copied().collect()
    }

    /// Declares `StationN`.
    pub fn node(&self, number: usize) -> String {
        let (cells, routes) = (self.cells(), self.routes());
        let reports =
            join((0..cells).map(|c| format!("detection{c}: Detection; proof{c}: Proof")), "; ");
        let orders = join((0..cells).map(|c| format!("order{c}")), ", ");
        let flags = join((0..routes).map(|r| format!("locked{r}, was{r}, proceed{r}")), ", ");
        let numbers = join((0..cells).map(|c| format!("authority{c}, code{}", c + 1)), ", ");
        let rows = String::from_iter((0..routes).map(|route| self.row(route)));
        let signals = String::from_iter((0..cells).map(|cell| self.order(cell)));
        let train = any((0..cells).map(|c| format!("detection{c}.train")));
        let locked = join((0..routes).map(|r| format!("Bit(locked{r})")), " + ");
        format!(
            "node Station{number}(request: Request; halt: bool; ahead, behind: Telegram; {reports})
returns (telegram: Telegram; {orders}: Order; routes: int);
var {flags}: bool;
  turn, asked, code0, {numbers}: int;
let
  -- Routes are set automatically in turn, unless the signaller asks for one.
  turn = (0 -> pre turn) mod {routes} + 1;
  asked = if request > 0 then request else turn;
  code0 = Seal(SealNeighbours(halt, ahead, behind), request, 0, 0);
{rows}{signals}  telegram = Telegram {{ authority = authority0; train = {train}; code = code{cells} }};
  routes = {locked};
tel\n\n"
        )
    }

    fn row(&self, r: usize) -> String {
        let route = &self.routes[r];
        let clear = join(route.iter().map(|it| format!("detection{}.clear", it.cell)), " and ");
        let others = self.conflicts(route).into_iter().filter(|&other| other != r);
        let opposed = any(others.map(|other| format!("was{other}")));
        let proved = |&Step { cell, reverse }: &Step| match (self.has_points(cell), reverse) {
            (false, _) => format!("proof{cell}.ready"),
            (true, true) => format!("proof{cell}.ready and proof{cell}.reverse"),
            (true, false) => format!("proof{cell}.ready and not proof{cell}.reverse"),
        };
        let proved = join(route.iter().map(proved), " and ");
        format!(
            "  was{r} = false -> pre locked{r};
  locked{r}, proceed{r} = TableRow(asked = {},\n    {clear},\n    {opposed},\n    {proved});\n",
            r + 1
        )
    }

    /// A route's authority goes on with that of its last cell's signal, or of the line ahead.
    fn order(&self, c: usize) -> String {
        let starting = self.users[c].iter().filter(|&&r| self.routes[r][0].cell == c);
        let choices = String::from_iter(starting.map(|&r| {
            let (steps, last) =
                (self.routes[r].len(), self.routes[r].last().map_or(c, |it| it.cell));
            let beyond = if last == c {
                "ahead.authority".into()
            } else {
                format!("(0 -> pre authority{last})")
            };
            format!("if proceed{r} then {steps} * SECTION_METRES + {beyond} else ")
        }));
        let reverse = any(self.reversing(c).map(|r| format!("locked{r}")));
        format!(
            "  code{} = SealField(code{c}, detection{c}, proof{c});
  authority{c} = Min(if halt then 0 else {choices}0, MAX_AUTHORITY);
  order{c} = Order {{ authority = authority{c}; reverse = {reverse}; open = false; \
             train = detection{c}.train; code = code{} }};\n",
            c + 1,
            self.cells()
        )
    }
}

/// Signals on even tracks face up the line, and the others down.
fn draw_route(entry: usize, tracks: usize, cells: usize, rng: &mut StdRng) -> Vec<Step> {
    let along =
        if (entry % tracks).is_multiple_of(2) { tracks as isize } else { -(tracks as isize) };
    let mut route = vec![Step { cell: entry, reverse: false }];
    for _ in 0..rng.random_range(tracks / 2..=tracks) {
        let last = route.last_mut().expect("it has its entry");
        let track = last.cell % tracks;
        let is_left = track + 1 == tracks || track > 0 && rng.random();
        let across = if !rng.random_bool(TURNOUTS) {
            0
        } else if is_left {
            -1
        } else {
            1
        };
        let Some(cell) = last.cell.checked_add_signed(along + across).filter(|&it| it < cells)
        else {
            break;
        };
        last.reverse = across != 0;
        // Both ends of a crossover are reversed.
        route.push(Step { cell, reverse: across != 0 });
    }
    route
}

fn join(terms: impl Iterator<Item = String>, separator: &str) -> String {
    Vec::from_iter(terms).join(separator)
}

fn any(terms: impl Iterator<Item = String>) -> String {
    Some(join(terms, " or ")).filter(|it| !it.is_empty()).unwrap_or_else(|| "false".into())
}
