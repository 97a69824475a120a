PROGRAM Sample
VAR_EXTERNAL STEAM : BOOL; END_VAR
VAR Viscosity : PROMPT := (Text := 'How thick is <b>the sample?', Low := 5, High := 60); END_VAR
    IF State = Running THEN
        STEAM := TRUE;
        Viscosity.Ask := TRUE;
        Done := Viscosity.Answered;
    END_IF;
END_PROGRAM
