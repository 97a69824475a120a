(* The standard function blocks, and one function.

   After a loss of memory nobody knows what an input was in the scan before, so no block sees an edge
   then. Otherwise a request that had been served would be served again. *)

FUNCTION_BLOCK R_TRIG
VAR_INPUT CLK : BOOL; END_VAR
VAR_OUTPUT Q : BOOL; END_VAR
VAR M : BOOL; END_VAR
    Q := CLK AND NOT M AND NOT MEMORY_LOST();
    M := CLK;
END_FUNCTION_BLOCK

FUNCTION_BLOCK F_TRIG
VAR_INPUT CLK : BOOL; END_VAR
VAR_OUTPUT Q : BOOL; END_VAR
VAR M : BOOL; END_VAR
    Q := M AND NOT CLK;
    M := CLK;
END_FUNCTION_BLOCK

FUNCTION_BLOCK SR
VAR_INPUT S1, R : BOOL; END_VAR
VAR_OUTPUT Q1 : BOOL; END_VAR
    Q1 := S1 OR Q1 AND NOT R;
END_FUNCTION_BLOCK

FUNCTION_BLOCK RS
VAR_INPUT S, R1 : BOOL; END_VAR
VAR_OUTPUT Q1 : BOOL; END_VAR
    Q1 := NOT R1 AND (S OR Q1);
END_FUNCTION_BLOCK

(* A timer stops looking at the clock once it has run out, so the clock's wrapping cannot undo that. *)
FUNCTION_BLOCK TON
VAR_INPUT IN : BOOL; PT : TIME; END_VAR
VAR_OUTPUT Q : BOOL; ET : TIME; END_VAR
VAR M : BOOL; Start : TIME; END_VAR
    IF NOT IN THEN
        Q := FALSE;
        ET := T#0s;
    ELSIF NOT Q THEN
        IF NOT M THEN Start := TIME(); END_IF;
        ET := MIN(TIME() - Start, PT);
        Q := ET >= PT;
    END_IF;
    M := IN;
END_FUNCTION_BLOCK

FUNCTION_BLOCK TOF
VAR_INPUT IN : BOOL; PT : TIME; END_VAR
VAR_OUTPUT Q : BOOL; ET : TIME; END_VAR
VAR M : BOOL; Start : TIME; END_VAR
    IF IN THEN
        Q := TRUE;
        ET := T#0s;
    ELSIF Q THEN
        IF M THEN Start := TIME(); END_IF;
        ET := MIN(TIME() - Start, PT);
        Q := ET < PT;
    END_IF;
    M := IN;
END_FUNCTION_BLOCK

FUNCTION_BLOCK TP
VAR_INPUT IN : BOOL; PT : TIME; END_VAR
VAR_OUTPUT Q : BOOL; ET : TIME; END_VAR
VAR M : BOOL; Start : TIME; END_VAR
    IF IN AND NOT M AND NOT Q AND NOT MEMORY_LOST() THEN
        Q := TRUE;
        Start := TIME();
    END_IF;
    IF Q THEN
        ET := MIN(TIME() - Start, PT);
        Q := ET < PT;
    END_IF;
    IF NOT Q AND NOT IN THEN ET := T#0s; END_IF;
    M := IN;
END_FUNCTION_BLOCK

FUNCTION_BLOCK CTU
VAR_INPUT CU, R : BOOL; PV : INT; END_VAR
VAR_OUTPUT Q : BOOL; CV : INT; END_VAR
VAR Up : R_TRIG; END_VAR
    Up(CU);
    IF R THEN CV := 0;
    ELSIF Up.Q AND CV < 32767 THEN CV := CV + 1;
    END_IF;
    Q := CV >= PV;
END_FUNCTION_BLOCK

FUNCTION_BLOCK CTD
VAR_INPUT CD, LD : BOOL; PV : INT; END_VAR
VAR_OUTPUT Q : BOOL; CV : INT; END_VAR
VAR Down : R_TRIG; END_VAR
    Down(CD);
    IF LD THEN CV := PV;
    ELSIF Down.Q AND CV > -32768 THEN CV := CV - 1;
    END_IF;
    Q := CV <= 0;
END_FUNCTION_BLOCK

FUNCTION_BLOCK CTUD
VAR_INPUT CU, CD, R, LD : BOOL; PV : INT; END_VAR
VAR_OUTPUT QU, QD : BOOL; CV : INT; END_VAR
VAR Up, Down : R_TRIG; END_VAR
    Up(CU);
    Down(CD);
    IF R THEN CV := 0;
    ELSIF LD THEN CV := PV;
    ELSIF Up.Q AND NOT Down.Q AND CV < 32767 THEN CV := CV + 1;
    ELSIF Down.Q AND NOT Up.Q AND CV > -32768 THEN CV := CV - 1;
    END_IF;
    QU := CV >= PV;
    QD := CV <= 0;
END_FUNCTION_BLOCK

(* Sunday is 0. *)
FUNCTION DAY_OF_WEEK : INT
VAR_INPUT IN : DATE; END_VAR
    DAY_OF_WEEK := (TO_UDINT(IN) / 86400 + 4) MOD 7;
END_FUNCTION
