PROGRAM Saw
VAR scans : DINT; warm : TON; last : ARRAY [0..2] OF BOOL; END_VAR
VAR_OUTPUT level : REAL; END_VAR
    scans := scans + 1;
    warm(IN := TRUE, PT := T#1s);
    last[1] := NOT warm.Q;
    level := level + 0.5;
END_PROGRAM
