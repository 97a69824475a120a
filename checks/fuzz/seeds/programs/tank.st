(* What each tank runs on a line that has programs. It remembers something of every kind, reads from
   behind another gateway, writes a point, and can be made to fault in each way. *)
TYPE Phase : (Idle, Dosing, Settling); END_TYPE

PROGRAM Tank
VAR_INPUT Mischief : INT; END_VAR
VAR_OUTPUT Scans, Doses : DINT; Mean : LREAL; END_VAR
VAR_EXTERNAL
    SAW : INT;
    DV, GO : BOOL;
    FT : REAL;
    Far AT "T1-TE" : REAL;
END_VAR
VAR Now : Phase; Wait : TON; Recent : ARRAY[0..7] OF REAL; END_VAR
VAR_TEMP I : INT; END_VAR
    Scans := Scans + 1;
    SAW := Scans MOD 100;
    IF GOOD(FT) AND GOOD(Far) THEN Recent[Scans MOD 8] := FT + SIN(Far); END_IF;
    FOR I := 0 TO 7 DO Mean := Mean + (Recent[I] - Mean) / 50; END_FOR;

    Wait(IN := Now <> Idle AND NOT Wait.Q, PT := T#700ms);
    CASE Now OF
        Idle: IF GO THEN GO := FALSE; Doses := Doses + 1; Now := Dosing; END_IF;
        Dosing: IF Wait.Q THEN Now := Settling; END_IF;
        Settling: IF Wait.Q THEN Now := Idle; END_IF;
    END_CASE;
    DV := Now = Dosing;

    CASE Mischief OF
        1: WHILE TRUE DO END_WHILE;
        2: I := 1 / (Mischief - 2);
        3: Recent[Mischief * 3] := 0;
    END_CASE;
END_PROGRAM
