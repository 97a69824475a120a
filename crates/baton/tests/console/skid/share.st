PROGRAM Share
VAR_INPUT Parts : INT := 5; END_VAR
VAR_OUTPUT Ratio : REAL; Each : INT; END_VAR
    Ratio := 0.4;
    Each := 100 / Parts;
END_PROGRAM
