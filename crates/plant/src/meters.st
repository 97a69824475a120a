(* Counts what passes a sensor in lots, with a pause after each. It drives nothing. *)
TYPE Stage : (Waiting, Counting, Resting); END_TYPE

FUNCTION_BLOCK LotMeter
VAR_INPUT Rate : REAL; END_VAR           // a minute
VAR_OUTPUT Total : REAL; Lots : DINT; END_VAR
VAR CONSTANT LotSize : REAL := 20.0; END_VAR
VAR Now : Stage; Rest : TON; END_VAR
    Rest(IN := Now = Resting, PT := T#3s);
    CASE Now OF
        Waiting:
            IF Rate > 0.0 THEN Total := 0.0; Now := Counting; END_IF;
        Counting:
            Total := Total + Rate * TIME_TO_REAL(CYCLE_TIME()) / 60000.0;
            IF Total >= LotSize THEN Lots := Lots + 1; Now := Resting; END_IF;
        Resting:
            IF Rest.Q THEN Now := Waiting; END_IF;
    END_CASE;
END_FUNCTION_BLOCK

PROGRAM Meters
VAR_EXTERNAL FT101, FT102, FT103, FT302, FT305 : REAL; END_VAR
VAR_OUTPUT Lots : DINT; END_VAR
VAR Each : ARRAY[1..5, 1..3] OF LotMeter; END_VAR
VAR_TEMP Scale : INT; END_VAR
    FOR Scale := 1 TO 3 DO
        Each[1, Scale](Rate := FT101 * Scale);
        Each[2, Scale](Rate := FT102 * Scale);
        Each[3, Scale](Rate := FT103 * Scale);
        Each[4, Scale](Rate := FT302 * Scale);
        Each[5, Scale](Rate := FT305 * Scale);
    END_FOR;
    Lots := Each[1, 1].Lots + Each[2, 1].Lots;
END_PROGRAM
