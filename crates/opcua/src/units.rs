//! Engineering units as part 8 names them: by their codes in UNECE Recommendation 20.

use opcua::types::EUInformation;

const UNECE: &str = "http://www.opcfoundation.org/UA/units/un/cefact";
/// A unit is free text in a line's file, so it may be none that we know.
const NO_UNIT_ID: i32 = -1;

/// A code, its name, and how it is written. Case matters, as between `mPa` and `MPa`.
/// What could mean two units, such as `gal` and `ton`, is left out.
const UNITS: &[(&str, &str, &[&str])] = &[
    ("P1", "percent", &["%"]),
    ("59", "part per million", &["ppm"]),
    ("Q30", "pH", &["pH"]),
    ("CEL", "degree Celsius", &["degC", "°C"]),
    ("FAH", "degree Fahrenheit", &["degF", "°F"]),
    ("KEL", "kelvin", &["K"]),
    ("BAR", "bar", &["bar"]),
    ("MBR", "millibar", &["mbar"]),
    ("PAL", "pascal", &["Pa"]),
    ("KPA", "kilopascal", &["kPa"]),
    ("MPA", "megapascal", &["MPa"]),
    ("PS", "pound-force per square inch", &["psi"]),
    ("GRM", "gram", &["g"]),
    ("KGM", "kilogram", &["kg"]),
    ("TNE", "tonne", &["t"]),
    ("LBR", "pound", &["lb"]),
    ("KGS", "kilogram per second", &["kg/s"]),
    ("F31", "kilogram per minute", &["kg/min"]),
    ("E93", "kilogram per hour", &["kg/h"]),
    ("E18", "tonne per hour", &["t/h"]),
    ("MLT", "millilitre", &["mL", "ml"]),
    ("LTR", "litre", &["L", "l"]),
    ("MTQ", "cubic metre", &["m3", "m³"]),
    ("G51", "litre per second", &["L/s", "l/s"]),
    ("L2", "litre per minute", &["L/min", "l/min"]),
    ("E32", "litre per hour", &["L/h", "l/h"]),
    ("MQS", "cubic metre per second", &["m3/s", "m³/s"]),
    ("MQH", "cubic metre per hour", &["m3/h", "m³/h"]),
    ("KMQ", "kilogram per cubic metre", &["kg/m3", "kg/m³"]),
    ("GL", "gram per litre", &["g/L", "g/l"]),
    ("M1", "milligram per litre", &["mg/L", "mg/l"]),
    ("C7", "centipoise", &["cP"]),
    ("MMT", "millimetre", &["mm"]),
    ("CMT", "centimetre", &["cm"]),
    ("MTR", "metre", &["m"]),
    ("INH", "inch", &["in"]),
    ("FOT", "foot", &["ft"]),
    ("C16", "millimetre per second", &["mm/s"]),
    ("MTS", "metre per second", &["m/s"]),
    ("C26", "millisecond", &["ms"]),
    ("SEC", "second", &["s"]),
    ("MIN", "minute", &["min"]),
    ("HUR", "hour", &["h"]),
    ("HTZ", "hertz", &["Hz"]),
    ("RPM", "revolutions per minute", &["rpm", "r/min"]),
    ("4K", "milliampere", &["mA"]),
    ("AMP", "ampere", &["A"]),
    ("2Z", "millivolt", &["mV"]),
    ("VLT", "volt", &["V"]),
    ("WTT", "watt", &["W"]),
    ("KWT", "kilowatt", &["kW"]),
    ("MAW", "megawatt", &["MW"]),
    ("KWH", "kilowatt hour", &["kWh"]),
];

/// The unit is displayed as the line's file spells it.
pub fn information(unit: &str) -> EUInformation {
    let unknown =
        EUInformation { unit_id: NO_UNIT_ID, display_name: unit.into(), ..Default::default() };
    match UNITS.iter().find(|(_, _, spellings)| spellings.contains(&unit)) {
        Some(&(code, name, _)) => EUInformation {
            namespace_uri: UNECE.into(),
            unit_id: code.bytes().fold(0, |id, letter| id << 8 | i32::from(letter)),
            description: name.into(),
            ..unknown
        },
        None => unknown,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_those_that_the_opc_foundation_publishes_and_an_unknown_unit_has_none() {
        let ids = ["degC", "%", "kg", "mPa", ""].map(|unit| information(unit).unit_id);
        assert_eq!(ids, [4_408_652, 20_529, 4_933_453, NO_UNIT_ID, NO_UNIT_ID]);
    }
}
