(* One batch of urea-formaldehyde glue. A second here stands for half an hour. *)
TYPE Step : (Idle, Charging, Weighing, Alkalising, Reacting, Acidifying, Condensing, Quenching, Cooling, Draining); END_TYPE

(* Opens a feed wide, and narrows it for the last of the way, so that little is in flight when it shuts. *)
FUNCTION Feed : REAL
VAR_INPUT Lacking, Near : REAL; END_VAR
    Feed := LIMIT(5.0, 100.0 * Lacking / Near, 100.0);
END_FUNCTION

PROGRAM Batch
VAR_EXTERNAL
    START, DRAIN : BOOL;
    FORMALIN, UREA, CAUSTIC, ACID : REAL;
    WEIGHT, PH, TEMP : REAL;
    Wanted AT "TIC.SP" : REAL;
    Stir AT "AGITATOR.CMD" : BOOL;
    Agitator AT "AGITATOR.STATE" : INT;
END_VAR
VAR_INPUT                                       // the recipe
    FormalinKg : REAL := 1400.0;
    UreaKg : REAL := 540.0;
    CondenseFor : TIME := T#5s;
END_VAR
VAR_OUTPUT Now : Step; Batches : DINT; END_VAR
VAR Target : REAL; Held : TON; END_VAR
VAR CONSTANT Running : INT := 1; Empty : REAL := 5.0; END_VAR
    FORMALIN := 0; UREA := 0; CAUSTIC := 0; ACID := 0; DRAIN := FALSE;
    Held(IN := Now = Reacting AND TEMP > 88.0 OR Now = Condensing, PT := SEL(Now = Condensing, T#4s, CondenseFor));
    CASE Now OF
        Idle:       // After a loss of memory the kettle may be full, and START old.
            IF MEMORY_LOST() THEN START := FALSE; END_IF;
            IF START AND WEIGHT < Empty THEN
                Stir := TRUE;
                Target := WEIGHT + LIMIT(0.0, FormalinKg, 1600.0);
                Now := Charging;
            END_IF;
        Charging:
            IF WEIGHT >= Target THEN
                Target := WEIGHT + LIMIT(0.0, UreaKg, 650.0);
                Now := Weighing;
            ELSIF Agitator = Running THEN FORMALIN := Feed(Target - WEIGHT, 100.0); END_IF;
        Weighing:
            IF WEIGHT >= Target THEN Now := Alkalising;
            ELSIF Agitator = Running THEN UREA := Feed(Target - WEIGHT, 50.0); END_IF;
        Alkalising:
            IF PH >= 8.2 THEN Wanted := 90.0; Now := Reacting; ELSE CAUSTIC := Feed(8.2 - PH, 1.0); END_IF;
        Reacting:
            IF Held.Q THEN Now := Acidifying; END_IF;
        Acidifying:
            IF PH <= 4.8 THEN Now := Condensing; ELSE ACID := Feed(PH - 4.8, 1.0); END_IF;
        Condensing:
            IF Held.Q THEN Now := Quenching; END_IF;
        Quenching:
            IF PH >= 8.2 THEN Wanted := 25.0; Now := Cooling; ELSE CAUSTIC := Feed(8.2 - PH, 1.0); END_IF;
        Cooling:
            IF TEMP < 40.0 THEN Now := Draining; END_IF;
        Draining:
            IF WEIGHT < Empty THEN Stir := FALSE; Batches := Batches + 1; Now := Idle; ELSE DRAIN := TRUE; END_IF;
    END_CASE;
    START := FALSE;                             // so that none lies in wait
END_PROGRAM
