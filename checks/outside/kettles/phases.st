// A batch opens its valves to a Mark of its own, by which the rack's log names it.
FUNCTION_BLOCK Charge
VAR_INPUT Meter, Amount : REAL; END_VAR
VAR_IN_OUT Tare, Charged : REAL; END_VAR
VAR_OUTPUT Open : BOOL; END_VAR
    IF State = Starting THEN Tare := Meter; END_IF;
    Charged := Meter - Tare;
    Open := State = Running AND Charged < Amount;
    IF State = Running THEN Done := NOT Open; END_IF;
END_FUNCTION_BLOCK

PROGRAM Feed1
VAR_EXTERNAL METER1, FIRST : REAL; END_VAR
VAR_INPUT Mark, Amount : REAL; END_VAR
VAR_OUTPUT Tare, Charged : REAL; END_VAR
VAR Valve : Charge; END_VAR
    Valve(Meter := METER1, Amount := Amount, Tare := Tare, Charged := Charged);
    IF Valve.Open THEN FIRST := Mark; END_IF;
END_PROGRAM

PROGRAM Feed2
VAR_EXTERNAL METER2, SECOND : REAL; END_VAR
VAR_INPUT Mark, Amount : REAL; END_VAR
VAR_OUTPUT Tare, Charged : REAL; END_VAR
VAR Valve : Charge; END_VAR
    Valve(Meter := METER2, Amount := Amount, Tare := Tare, Charged := Charged);
    IF Valve.Open THEN SECOND := Mark; END_IF;
END_PROGRAM

PROGRAM Feed3
VAR_EXTERNAL METER3, LAST : REAL; END_VAR
VAR_INPUT Mark, Amount : REAL; END_VAR
VAR_OUTPUT Tare, Charged : REAL; END_VAR
VAR Valve : Charge; END_VAR
    Valve(Meter := METER3, Amount := Amount, Tare := Tare, Charged := Charged);
    IF Valve.Open THEN LAST := Mark; END_IF;
END_PROGRAM

PROGRAM Mix
VAR_EXTERNAL MIXER : REAL; END_VAR
VAR_INPUT Mark : REAL; END_VAR
VAR_OUTPUT Scans : DINT; END_VAR
    IF State = Running THEN
        Done := Scans >= 20;
        IF NOT Done THEN MIXER := Mark; Scans := Scans + 1; END_IF;
    END_IF;
END_PROGRAM

PROGRAM Taste
VAR_OUTPUT Found : REAL; END_VAR
VAR Sample : PROMPT := (Text := 'How thick?', Low := 0, High := 100); END_VAR
    IF State = Running THEN
        Done := Sample.Answered;
        IF Done THEN Found := Sample.Value; END_IF;
        Sample.Ask := NOT Done;
    END_IF;
END_PROGRAM

// The rack's log shows which batch has a tank, and which amount that was given.
PROGRAM Pour
VAR_EXTERNAL INLET, DOSE : REAL; END_VAR
VAR_INPUT Mark, Amount : REAL; END_VAR
VAR Scans : DINT; END_VAR
    IF State = Running THEN
        Done := Scans >= 5;
        IF NOT Done THEN INLET := Mark; DOSE := Amount; Scans := Scans + 1; END_IF;
    END_IF;
END_PROGRAM
