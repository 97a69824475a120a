PROGRAM Feed
VAR_EXTERNAL V : BOOL; Pump AT "PUMP.CMD" : BOOL; END_VAR
VAR_INPUT Amount : REAL; END_VAR
VAR_OUTPUT Fed : REAL; END_VAR
    IF State = Running THEN Fed := Fed + 1; Done := Fed >= Amount; V := NOT Done; Pump := NOT Done; END_IF;
END_PROGRAM
