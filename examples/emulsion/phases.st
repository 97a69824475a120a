// What this line needs beside the library's phases.

// The step is complete at once, and leaves the stirrer running for as long as the batch has its vessel.
PROGRAM Stir
VAR_EXTERNAL Run AT "STIRRER.CMD" : BOOL; END_VAR
    IF State = Running THEN Run := TRUE; Done := TRUE; END_IF;
END_PROGRAM

// A product that is too thick holds the batch, so that an operator can thin it. The resume asks again.
PROGRAM Sample
VAR_INPUT Most : REAL; END_VAR
VAR_OUTPUT Solids : REAL; END_VAR
VAR Lab : PROMPT := (Text := 'Take a sample. What percentage of it is solids?', Low := 20, High := 80); END_VAR
    IF State = Running THEN
        IF Lab.Answered THEN Solids := Lab.Value; END_IF;
        Lab.Ask := NOT Lab.Answered;
        Done := Lab.Answered AND Solids <= Most;
        Failed := Lab.Answered AND NOT Done;
    END_IF;
END_PROGRAM
