// Numbers each scan, and names the files that it was computed from.
PROGRAM Tick
VAR_EXTERNAL COUNT, EDITION : REAL; END_VAR
VAR Scans : DINT; END_VAR
    Scans := Scans + 1;
    COUNT := Scans / 8192.0;
    EDITION := $edition / 128.0;
END_PROGRAM

PROGRAM Divide
VAR_EXTERNAL QUOTIENT : REAL; END_VAR
VAR_INPUT Divisor : REAL := 1.0; END_VAR
    QUOTIENT := 50.0 / Divisor;
END_PROGRAM
