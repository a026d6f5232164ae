use clap::ValueEnum;
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let (model, placement) = match railway::Kind::from_str(&a[1], true) {
        Ok(kind) => { let r = railway::Railway::new(kind, a[2].parse().unwrap(), 1).unwrap(); (r.model(), r.placement()) }
        _ if a[1] == "fan" => (std::fs::read_to_string("wide.lus").unwrap(), std::fs::read_to_string("wide.csv").unwrap()),
        _ => { let r = railway::Railway::with_load(railway::Kind::Line, railway::Load { width: 1000, receivers: 200, ..railway::Kind::Table.load() }, 201, 1).unwrap(); (r.model(), r.placement()) }
    };
    let model = lustre::load_text("model.lus", &model, None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let rows = trace::read_placement(placement.as_bytes(), "placement.csv".as_ref()).unwrap();
    let placement = planner::Placement::from_rows(&graph, &rows).unwrap();
    let plan = planner::plan(&graph, &placement, &planner::Options::default()).unwrap();
    std::fs::write(format!("{}-{}.programs", a[1], a[2]), postcard::to_stdvec(&plan.programs).unwrap()).unwrap();
}
