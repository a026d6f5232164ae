//! Traces and placements, clean and as people save them.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use std::path::Path;
use trace::{Column, InputReader, Kind, TraceWriter, read_placement};

fn aspect() -> Kind {
    Kind::Enum(["Red", "Yellow", "Green"].map(String::from).into())
}

fn columns() -> Vec<Column> {
    let level = Kind::Int { min: -5, max: 9 };
    [("on", Kind::Bool), ("n[0]", level), ("speed", Kind::Real), ("aspect", aspect())]
        .map(|(name, kind)| Column { name: name.into(), kind })
        .into()
}

fn read_as(bytes: &[u8], columns: &[Column]) -> Result<Vec<Vec<u64>>, String> {
    let mut reader =
        InputReader::new(bytes, Path::new("in.csv"), columns).map_err(|e| e.to_string())?;
    let mut rows = Vec::new();
    while let Some(row) = reader.next_row().map_err(|e| e.to_string())? {
        rows.push(row.to_vec());
    }
    Ok(rows)
}

const CLEAN: &str = "tick,on,n[0],speed,aspect\n0,true,-5,1.5,Green\n1,false,9,-2.0,Red\n";

fn clean_rows() -> Vec<Vec<u64>> {
    vec![vec![1, -5i64 as u64, 1.5f64.to_bits(), 2], vec![0, 9, (-2f64).to_bits(), 0]]
}

#[test]
fn a_file_as_people_save_it_reads_like_a_clean_one() {
    let semicolons = CLEAN.replace(',', ";");
    let mut files: Vec<Vec<u8>> = [
        CLEAN.into(),
        CLEAN.trim_end().into(),
        format!("\u{feff}{CLEAN}"),
        CLEAN.replace('\n', "\r\n"),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace('\n', "\n\n ,,\n"),
        CLEAN.replace('\n', ",\n"),
        CLEAN.replace(',', " ,\u{a0}"),
        CLEAN.replace(',', "\t"),
        CLEAN.to_uppercase(),
        CLEAN.replace('-', "−"),
        semicolons.replace("-2.0", "-2.000"),
        CLEAN.replace("true", "1").replace("false", "0").replace(",9,", ",+9.0,"),
        CLEAN.replace(",Green", ", \"Green\"").replace("1.5", "\"1.5\""),
        format!("Night test, 5\" gauge\n\n{CLEAN}"),
        format!("sep=;\n{semicolons}"),
        semicolons.replace('.', ","),
        "aspect,note,speed,n[0],on,tick\nGreen,\"a,\n\nb\",1.5,-5,true,0\nRed,,-2,9,false,1".into(),
    ]
    .map(String::into_bytes)
    .into();
    files.push(format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect());
    files.push([b"Pr\xfcfung\n", CLEAN.as_bytes()].concat());
    for file in files {
        assert_eq!(read_as(&file, &columns()), Ok(clean_rows()), "{}", file.escape_ascii());
    }
}

#[test]
fn a_bad_file_is_refused_with_its_line_and_cause() {
    let mixed = CLEAN.replace(',', ";").replace("1.5", "1,5");
    for (file, message) in [
        (String::new(), "in.csv: no header"),
        (CLEAN.replace("\n1,", "\n2,"), "in.csv:3: tick 1 is missing"),
        (CLEAN.replace("\n1,", "\r\n\r\n0,"), "in.csv:4: tick 0 is repeated"),
        (CLEAN.replace("false", ""), "in.csv:3: column `on`: the value is empty"),
        (CLEAN.replace(",Red", ""), "in.csv:3: column `aspect`: the value is empty"),
        (CLEAN.replace(",9,", ",10,"), "10 is outside the range [-5, 9]"),
        (CLEAN.replace(",9,", ",9.000,"), "`9.000` is not an integer"),
        (CLEAN.replace("1.5", "NaN"), "`NaN` is not a finite decimal"),
        (CLEAN.replace("1.5", "\"1,500\""), "`1,500` is not a finite decimal"),
        (CLEAN.replace("1.5", "1,5"), "in.csv:2: the cell `Green` in column 6 has no header"),
        (CLEAN.replace("Green", "Gren"), "did you mean `Green`?"),
        (CLEAN.replace("Green", "\"Green"), "in.csv:2: a quote opens"),
        (CLEAN.replace("speed", "sped"), "no column for `speed` (is `sped` misspelt?)"),
        (CLEAN.replace("aspect", "aspect,on"), "more than one column `on`"),
        (CLEAN.replace(',', ";").replace("1.5", "1.500"), "the point in `1.500` may separate"),
        (mixed, "in.csv:3: column `speed`: the file has both points and commas"),
    ] {
        let error = read_as(file.as_bytes(), &columns()).unwrap_err();
        assert!(error.contains(message), "{error}");
    }
}

#[test]
fn names_that_differ_only_in_case_are_never_guessed() {
    let columns = ["ab", "Ab"].map(|name| Column { name: name.into(), kind: Kind::INT });
    assert_eq!(read_as(b"tick,Ab,ab\n0,1,2", &columns), Ok(vec![vec![2, 1]]));
    assert!(read_as(b"tick,AB,aB\n0,1,2", &columns).is_err());
}

#[test]
fn an_input_may_be_called_tick() {
    let columns = [Column { name: "tick".into(), kind: Kind::Bool }];
    assert_eq!(read_as(b"tick,tick\n0,true", &columns), Ok(vec![vec![1]]));
    assert!(read_as(b"tick\n0\n1", &columns).is_err());
}

#[test]
fn the_writer_gives_a_clean_file_with_empty_cells_for_missing_values() {
    let mut bytes = Vec::new();
    let mut writer = TraceWriter::new(&mut bytes, &columns()).unwrap();
    for row in clean_rows() {
        writer.write_row(row.into_iter().map(Some)).unwrap();
    }
    writer.write_row([None, Some(3), None, None]).unwrap();
    writer.finish().unwrap();
    assert_eq!(String::from_utf8(bytes).unwrap(), format!("{CLEAN}2,,3,,\n"));
}

#[test]
fn placement_rows_keep_their_lines() {
    let file = "Depot\r\nController;Signal\r\n\r\n Mu\u{308}hle ;a\r\n;b\r\n";
    let rows = read_placement(file.as_bytes(), Path::new("p.csv")).unwrap();
    let rows: Vec<_> = rows.iter().map(|r| (r.line, &*r.signal, &*r.controller)).collect();
    assert_eq!(rows, [(4, "a", "Mühle"), (5, "b", "")]);
}

#[test]
fn zero_is_the_nearest_bound() {
    let zeros = [(3, 9), (-9, -3), (-1, 1)].map(|(min, max)| Kind::Int { min, max }.zero() as i64);
    assert_eq!(zeros, [3, -3, 0]);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]

    #[test]
    fn values_round_trip_exactly(bits in prop_oneof![0..3u64, any::<u64>()]) {
        let unsigned = Kind::Int { min: 0, max: u64::MAX.into() };
        for kind in [Kind::Bool, Kind::INT, unsigned, Kind::Real, aspect()] {
            if kind.contains(bits) {
                prop_assert_eq!(kind.parse(&kind.format(bits)), Ok(bits));
            }
        }
    }

    #[test]
    fn a_damaged_file_gives_an_error_or_values_in_range(at in 0..CLEAN.len(), byte: u8) {
        let mut file = CLEAN.as_bytes().to_vec();
        file[at] = byte;
        for row in read_as(&file, &columns()).unwrap_or_default() {
            prop_assert!(columns().iter().zip(row).all(|(column, bits)| column.kind.contains(bits)));
        }
    }
}

#[test]
fn ditto_marks_swallow_no_row_but_a_note_may_have_several_lines() {
    let rows = |text: &str| {
        let file = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("ditto.csv");
        std::fs::write(&file, text).unwrap();
        let sheet = trace::open_sheet(&file, ["signal", "safe"], 2);
        sheet.map(|it| it.rows.len()).map_err(|it| it.to_string())
    };
    for text in [
        "signal,safe,note\na,Red,\"\nb,Red,\"\n",
        "signal;note;safe\r\na;\";Red\r\nb; \" ;Red\r\n",
        "note,signal,safe\n\",a,Red\n\",b,Red\n",
        "signal,safe,note\na,Red,\"old\nb,Red,\"new\"\n",
    ] {
        assert!(rows(text).is_err_and(|it| it.contains(":2: a lone quote")), "{text}");
    }
    assert_eq!(rows("signal,safe,note\na,Red,\"one,\ntwo, three\n\"\nb,Red,\"\"\"\"\n"), Ok(2));
}
