use crate::Plc;

const VARIABLES: &str = "
    R : BOOL; I : INT := 32767; Seven : INT := 7; Minus : DINT := -7; U : UDINT := 4294967295;
    B : BYTE := 16#81; W : WORD := 16#8001; Big : ULINT := 18446744073709551615; Zero : INT;
    X : REAL := 2.5; Y : LREAL := 0.1; T : TIME := T#1m30s; S : STRING := 'resin'; Yes : BOOL := TRUE;
    Noon : DT := DT#2028-02-29-12:00:00;";

fn all_hold(claims: &[&str]) {
    for claim in claims {
        assert_eq!(Plc::with(VARIABLES, &format!("R := {claim};")).scan().get("R"), 1.0, "{claim}");
        let negated = format!("IF NOT ({claim}) THEN R := TRUE; END_IF;");
        assert_eq!(Plc::with(VARIABLES, &negated).scan().get("R"), 0.0, "{claim}");
    }
}

#[test]
fn literals_are_read_in_every_form() {
    all_hold(&[
        "1_000 = 16#3E8 AND 2#101 = 8#5 AND INT#-3 = -3 AND BYTE#16#FF = 255 AND BOOL#1",
        "1.5E3 = 1500 AND 1e-1 = Y AND REAL#0.1 <> Y",
        "T#1d2h3m4s5ms = TIME#93784005ms AND t#1.5s = T#1s_500ms AND T#-2s < T#0s",
        "DATE_TO_DWORD(D#2000-03-01) = 951868800 AND TO_DWORD(TOD#01:00:00.5) = 3600500",
        "LEN('a$$$'$0A$N') = 5 (* a (* nested *) comment *) /* and */ {a pragma}",
    ]);
}

#[test]
fn operators_bind_as_the_standard_says() {
    all_hold(&[
        "2 + Seven * 4 = 30 AND 20 - Seven - 3 = 10 AND 100 / Seven * 2 = 28",
        "-(Seven ** 2) = -49 AND 2 ** 3 ** 2 = 64 AND 2 ** -1 = 0.5",
        "(Yes OR Yes AND FALSE) AND (Yes XOR Yes OR Yes) AND NOT (NOT Yes & Yes)",
        "Seven < 8 = Yes AND Seven >= 7 AND Seven <= 7 AND NOT (Seven > 7) AND Seven <> 8",
    ]);
}

#[test]
fn whole_numbers_are_worked_in_32_bits_or_more() {
    all_hold(&[
        "I + 1 = 32768 AND TO_INT(I + 1) = -32768 AND I * 1000 / 1000 = I",
        "TO_UDINT(U + 1) = 0 AND Big + 2 = 1 AND Big / 2 = 9223372036854775807 AND Big > 1",
        "Minus * 3000000000 = -21000000000 AND Minus + U = 4294967288",
        "Minus / 2 = -3 AND Minus MOD 2 = -1 AND Minus < U AND ABS(Minus) = 7",
    ]);
}

#[test]
fn bits_stay_within_their_type() {
    all_hold(&[
        "SHL(B, 1) = 2 AND SHR(B, 7) = 1 AND SHL(B, 200) = 0 AND SHR(Minus, 1) = -4",
        "ROL(B, 1) = 3 AND ROR(W, 1) = 16#C000 AND ROL(B, 8) = B AND ROR(Big, Seven) = Big",
        "(NOT B) = 16#7E AND (B AND 16#0F) = 1 AND (B OR W) = 16#8081 AND (B XOR B) = 0",
        "B.7 AND B.0 AND NOT B.1 AND Minus.31",
    ]);
}

#[test]
fn conversions_round_halves_to_even() {
    all_hold(&[
        "REAL_TO_INT(X) = 2 AND REAL_TO_INT(X + 1) = 4 AND TRUNC(-X) = -2",
        "REAL_TO_SINT(X * 50.8) = 127 AND REAL_TO_UINT(-X / 10) = 0",
        "DINT_TO_BYTE(Minus) = 249 AND TO_BOOL(Seven) AND BOOL_TO_REAL(Yes) = 1.0",
        "TO_REAL(T) = 90000 AND TO_TIME(Seven) = T#7ms",
        "INT_TO_STRING(Seven) = '7' AND TO_STRING(X) = '2.5' AND STRING_TO_INT(' 42') = 42",
    ]);
}

#[test]
fn the_numeric_functions_give_known_values() {
    all_hold(&[
        "SQRT(X * 10) = 5 AND LOG(Y) = -1 AND ABS(LN(EXP(X)) - X) < 1E-6 AND EXPT(X, 2) = 6.25",
        "ABS(SIN(Y) ** 2 + COS(Y) ** 2 - 1) < 1E-15 AND ABS(ATAN(TAN(Y)) - Y) < 1E-15",
        "ABS(ASIN(Y) + ACOS(Y) - 2 * ATAN2(Y, Y)) < 1E-15",
        "MIN(Seven, 3, 5) = 3 AND MAX(X, Seven) = 7 AND LIMIT(MX := 5, IN := Seven, MN := 0) = 5",
        "SEL(Yes, 1, X) = 2.5 AND MUX(Seven - 5, 'a', 'bb', S) = 'resin' AND ADD(1, Seven, 2) = 10",
    ]);
}

#[test]
fn what_is_not_chosen_is_not_worked_out() {
    all_hold(&[
        "SEL(Zero = 0, 1 / Zero, 5) = 5",
        "Zero = 0 OR 1 / Zero = 1",
        "NOT (Zero <> 0 AND 1 / Zero = 1)",
    ]);
}

#[test]
fn times_and_dates_have_their_own_arithmetic() {
    all_hold(&[
        "T + T#30s = T#2m AND T * 2 = T#3m AND T / X = T#36s AND 2 * T - T = T",
        "Noon + T#12h = DT#2028-03-01-00:00:00 AND Noon - DT#2028-02-29-11:00:00 = T#1h",
        "DT_TO_DATE(Noon) = D#2028-02-29 AND DT_TO_TOD(Noon) + T = TOD#12:01:30",
        "TIME() = T#100ms AND CYCLE_TIME() = T#100ms",
    ]);
}

#[test]
fn string_functions_count_from_one_and_never_reach_outside() {
    all_hold(&[
        "LEFT(S, 3) = 'res' AND RIGHT(S, 2) = 'in' AND MID(S, 3, 2) = 'esi' AND LEN(S) = 5",
        "CONCAT(S, ' ', 'kettle', '!') = 'resin kettle!' AND INSERT(S, 'XY', 2) = 'reXYsin'",
        "DELETE(S, 2, 2) = 'rin' AND REPLACE(S, 'ai', 1, 2) = 'raisin'",
        "FIND(S, 'si') = 3 AND FIND(S, 'x') = 0 AND FIND(S, '') = 0 AND S > 'res' AND S < 'z'",
        "LEFT(S, 99) = S AND MID(S, 9, 9) = '' AND RIGHT(S, Minus) = ''",
    ]);
}

#[test]
fn every_nan_is_the_same_one() {
    let mut plc = Plc::with("Z, A, B : REAL; C : LREAL;", "A := SQRT(Z - 1); B := -A * 0; C := B;");
    assert_eq!(plc.scan().kept[1..], [0x7fc0_0000, 0x7fc0_0000, 0x7ff8 << 48]);
}

#[test]
fn no_type_changes_what_an_expression_says() {
    all_hold(&[
        "ABS(TO_INT(I + 1)) = 32768",
        "DT_TO_TOD(Noon) - T#13h = TOD#23:00:00 AND DT_TO_TOD(Noon) + T#37h = TOD#01:00:00",
        "W = NOT 16#7FFE AND (NOT 16#7E) = B AND (Big AND NOT 1) = Big - 1",
        "TO_REAL(Y * 7) >= SEL(Yes, 0.9, 0.7) AND MUX(Zero, 0.7, 0.9) = TO_REAL(Y * 7)",
        "Minus < Big AND Minus < Big - 9 AND Minus <> Big - 6 AND NOT (Big - 6 <= Minus) AND Seven < Big",
        "MUX(K := 2, IN0 := 0, IN1 := 1, IN3 := 3, IN2 := 2) = 2 AND MAX(IN1 := 1, IN2 := 2, IN3 := 3) = 3",
        "STRING_TO_INT('16#FF') = 255 AND STRING_TO_TIME(TO_STRING(T)) = T",
    ]);
}
