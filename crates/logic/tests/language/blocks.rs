use crate::Plc;

/// Gives `In` each digit in turn, and shows `output` after each scan.
fn trace(plc: &mut Plc, inputs: &str, output: &str) -> String {
    let scan = |digit: char| {
        plc.try_scan(&[digit.to_digit(10).map(f64::from)]).unwrap();
        plc.moment.has_lost_memory = false;
        plc.get(output).to_string()
    };
    inputs.chars().map(scan).collect()
}

fn block(ty: &str, arguments: &str) -> Plc {
    Plc::of(&format!(
        "{{attribute 'Baton'}} PROGRAM P VAR_EXTERNAL In : BYTE; END_VAR VAR B : {ty}; END_VAR B({arguments}); END_PROGRAM"
    ))
}

#[test]
fn the_standard_blocks_follow_their_timing_diagrams() {
    for (ty, arguments, inputs, output, expected) in [
        ("TON", "In.0, T#300ms", "0111110111011", "B.Q", "0000110000000"),
        ("TOF", "In.0, T#300ms", "0100001001000", "B.Q", "0111101111111"),
        ("TP", "In.0, T#300ms", "0101001111101", "B.Q", "0111001110001"),
        ("R_TRIG", "In.0", "1101100", "B.Q", "1001000"),
        ("F_TRIG", "In.0", "0110010", "B.Q", "0001001"),
        ("SR", "In.0, In.1", "0102030", "B.Q1", "0110011"),
        ("RS", "In.0, In.1", "0102030", "B.Q1", "0110000"),
        ("CTU", "In.0, In.1, 2", "1101012", "B.CV", "1112230"),
        ("CTD", "In.0, In.1, 2", "20101", "B.Q", "00001"),
        ("CTUD", "CU := In.0, CD := In.1, LD := In.2, PV := 5", "4102023", "B.CV", "5665545"),
    ] {
        assert_eq!(trace(&mut block(ty, arguments), inputs, output), expected, "{ty}");
    }
}

#[test]
fn after_a_loss_of_memory_an_input_that_is_already_on_is_no_edge() {
    for (ty, arguments, output) in
        [("R_TRIG", "In.0", "B.Q"), ("TP", "In.0, T#1s", "B.Q"), ("CTU", "In.0", "B.CV")]
    {
        let mut plc = block(ty, arguments);
        plc.moment.has_lost_memory = true;
        assert_eq!(trace(&mut plc, "1101", output), "0001", "{ty}");
    }
}
