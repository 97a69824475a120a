PROGRAM Wait
VAR_OUTPUT Scans : DINT; END_VAR
    Scans := Scans + 1;
    Done := Scans > 9;
END_PROGRAM
