use super::*;

const LINE: &str = r#"# The tank farm.
name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }]

[[unit]]
name = "T1"
gateways = ["g1"]
sensors = [
  # Checked in May.
  { name = "FT", span = [0, 1e2] },  # feed
  # Two more.
  { name = "LT", unit = "%", span = [0, 100] },  # spare
  { name = "TT", description = "=Jacket, °C", span = [-40.5, 140] }  # last
]
alarms = [{ name = "FAH", when = "FT > 80", text = "" }]

# The only valve.
[[unit.actuators]]
name = "FV"
safe = 0  # closed

[[modbus]]
name = "rack"
gateway = "g1"
address = "127.0.0.9"
inputs = [
  { tag = "T1-FT", table = "input", address = 0, raw = [0, 27648] },
  { tag = "T1-LT", table = "input", address = 1 },
  { tag = "T1-TT", table = "input", address = 2, format = "f32" },
]
outputs = [{ tag = "T1-FV", table = "holding", address = 0 }]
"#;

fn imported(text: &str, sheets: &[&str], removes: bool) -> Result<Import, String> {
    let read = |(csv, name): (&&str, _)| Rows::read(name, csv);
    let sheets: Result<Vec<_>> =
        sheets.iter().zip(["tags.csv", "channels.csv"]).map(read).collect();
    let done = sheets.and_then(|sheets| import(Path::new("line.toml"), text, &sheets, removes));
    done.map_err(|error| format!("{error:#}"))
}

fn sheets(text: &str) -> [String; 2] {
    [&TAGS, &CHANNELS].map(|sheet| export(text, sheet).unwrap())
}

#[test]
fn a_round_trip_changes_no_byte_whatever_ends_the_lines() {
    for text in [LINE.to_owned(), LINE.replace('\n', "\r\n")] {
        let [tags, channels] = sheets(&text);
        assert!(tags.contains("T1,sensor,TT,\"'=Jacket, °C\",,-40.5,140,"), "{tags}");
        let import = imported(&text, &[&tags, &channels], true).unwrap();
        assert_eq!((import.text, import.changed), (text, Vec::new()));
    }
}

#[test]
fn rows_are_changed_added_and_removed_and_the_comments_stay() {
    let [tags, channels] = sheets(LINE);
    let tags = tags
        .replace("FT,,,0,100", "FT,Feed,L/min,0,250")
        .replace("T1,sensor,LT,,%,0,100,,,,,\n", "")
        .replace("FV,,,,,,0", "FV,,,,,,Hold")
        + "T1,sensor,ZS,,,0,1,,,,,\nT1,point,RCP{1..9},,,0,9,4.5,,,,\nT1,actuator,DP,,,,,,0,,TRUE,\n";
    let channels =
        channels.replace("T1-LT,input,1", "T1-ZS,Discrete,7.00").replace(",0,27648", ",,")
            + "rack,output,T1-DP,coil,3,,,,,\n";
    let import = imported(LINE, &[&tags, &channels], true).unwrap();
    let expected = LINE
        .replace("span = [0, 1e2] }", "span = [0, 250], description = \"Feed\", unit = \"L/min\" }")
        .replace("  { name = \"LT\", unit = \"%\", span = [0, 100] },  # spare\n", "")
        .replace("}  # last\n", "},  # last\n  { name = \"ZS\", span = [0, 1] },\n")
        .replace(
            "\"\" }]\n",
            "\"\" }]\npoints = [\n  { name = \"RCP{1..9}\", span = [0, 9], initial = 4.5 },\n]\n",
        )
        .replace(
            "0  # closed\n",
            "\"hold\"  # closed\n\n[[unit.actuators]]\nname = \"DP\"\nsafe = 0\nactions = true\n",
        )
        .replace(", raw = [0, 27648]", "")
        .replace("  { tag = \"T1-LT\", table = \"input\", address = 1 },\n", "")
        .replace(
            "\"f32\" },\n",
            "\"f32\" },\n  { tag = \"T1-ZS\", table = \"discrete\", address = 7 },\n",
        )
        .replace(
            "address = 0 }]",
            "address = 0 },\n  { tag = \"T1-DP\", table = \"coil\", address = 3 },\n]",
        );
    assert!(import.text == expected, "{}", import.text);
    assert_eq!([import.added.len(), import.changed.len(), import.removed.len()], [5, 3, 2]);
}

#[test]
fn a_sheet_may_have_few_rows_and_columns_and_decimal_commas() {
    let import = imported(
        LINE,
        &[
            "I/O list;;;\r\n\r\nName;Kind;Equipment;High;Remarks\r\nLT;Sensor;T1;9,95E+01;new\r\n;;;\r\n",
        ],
        false,
    );
    let import = import.unwrap();
    assert_eq!((import.text, import.kept), (LINE.replace("[0, 100]", "[0, 99.5]"), 3));
}

#[test]
fn descriptions_reach_nothing_that_nodes_compare() {
    let sheet =
        "equipment\tkind\tname\tdescription\nT1\tsensor\tFT\tFeed\nT1\tactuator\tFV\tIts valve";
    let import = imported(LINE, &[sheet], false).unwrap();
    assert_eq!(import.changed, ["T1: sensor FT", "T1: actuator FV"]);
    let [old, new] = [LINE, &import.text].map(|text| Line::parse("", text).unwrap());
    assert_eq!(old.fingerprint(), new.fingerprint());
    assert_eq!(new.description(new.readable("T1-FV").unwrap()), "Its valve");
    let new = Line { descriptions: old.descriptions.clone(), ..new };
    assert_eq!(format!("{old:?}"), format!("{new:?}"));
}

#[test]
fn every_faulty_row_is_named() {
    let head = "equipment,kind,name,low,high\n";
    for (rows, expected) in [
        (
            "T1,sensor,LT,9,1\nT1,point,P,0,lots\nT1,point,Q,0,\n",
            &["tags.csv:2:", "tags.csv:3:", "tags.csv:4:"][..],
        ),
        (
            "T9,point,P,0,1\nT1,valve,V,,\nT1,point,P,0,1,5\n",
            &["2: the line's file has no", "3: `valve`", "4: the row has 6"],
        ),
        ("T1,point,P,0,1\nT1,point,P,0,2\n", &["tags.csv:3: row 2 is `P` too"]),
        ("\nT1,point,P,0,\"27,648\"\n", &["tags.csv:3: `27,648` can be read in two ways"]),
        ("T1,sensor,FT,0,50\n", &["line.toml: unit[T1].alarms[FAH].when: FT never reaches 80"]),
        ("T1,sensor,NEW,0,50\n", &["T1-NEW is behind g1, but on none of its devices"]),
    ] {
        let error = imported(LINE, &[&format!("{head}{rows}")], false).unwrap_err();
        let is_whole = error.lines().count() == expected.len() + 1;
        assert!(is_whole && expected.iter().all(|it| error.contains(it)), "{error}");
    }
    for (csv, expected) in [
        ("", "must include"),
        ("equipment;kind;name;high\nT1;sensor;FT;27.648", "write 27648 or 27.6480"),
        ("equipment,kind,name\n", "no rows"),
        ("equipment,kind,name,description\nT1,sensor,FT,\"a\nb\"", "one line of up to"),
        ("equipment,kind,name,hi\n", "unknown heading `hi`"),
    ] {
        assert!(imported(LINE, &[csv], false).unwrap_err().contains(expected));
    }
}

#[test]
fn a_sheet_that_could_be_misread_is_refused_with_its_row() {
    let (tags, channels) =
        ("equipment,kind,name,unit,remarks\n", "device,direction,tag,raw_high\n");
    for (head, rows, expected) in [
        (tags, "T1,point,P,,\"\nT1,sensor,FT,,\n", ":2: a quote in this row"),
        (tags, "T1,sensor,FT,,\"\nT1,sensor,LT,,\"\nT1,sensor,TT,,\n", ":2: a quote in this row"),
        (tags, "T1,sensor,FT,#REF!,\n", ":2: `#REF!` is a formula"),
        (tags, "T1,sensor,FT,kg\u{1b}[2J,\n", "control character"),
        (channels, "rack,input,T1-FT,20.000\n", ":2: `20.000` can be read in two ways"),
        (
            "equipment,kind,name,high\n",
            "T1,sensor,LT,1.250\nT1,sensor,FT,\"99,5\"\n",
            ":2: `1.250` can",
        ),
    ] {
        let error = imported(LINE, &[&format!("{head}{rows}")], false).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    imported(LINE, &[&format!("{tags}T1,sensor,FT,kg,\"a new\nsensor, at last\"\n")], false)
        .unwrap();
}

#[test]
fn no_part_of_an_exported_text_is_a_formula() {
    for (description, cell) in [("Feed;=A1", "\"Feed;=A1\""), (" =A1", ",' =A1,")] {
        let text = LINE.replace("=Jacket, °C", description);
        let [tags, _] = sheets(&text);
        assert!(tags.contains(cell), "{tags}");
        assert_eq!(imported(&text, &[&tags], true).unwrap().text, text);
    }
}
