(* The standard timers. OpenPLC has a copy of its own, in which none runs out in the scan that starts it. *)

FUNCTION_BLOCK TON$SUFFIX
VAR_INPUT IN : BOOL; PT : TIME; END_VAR
VAR_OUTPUT Q : BOOL; ET : TIME; END_VAR
VAR M : BOOL; Start : TIME; END_VAR
    IF NOT IN THEN
        Q := FALSE;
        ET := T#0s;
    ELSIF NOT Q THEN
        IF NOT M THEN Start := TIME(); END_IF;
        ET := MIN(TIME() - Start, PT);
        Q := ET >= PT$ON_DELAY;
    END_IF;
    M := IN;
END_FUNCTION_BLOCK

FUNCTION_BLOCK TOF$SUFFIX
VAR_INPUT IN : BOOL; PT : TIME; END_VAR
VAR_OUTPUT Q : BOOL; ET : TIME; END_VAR
VAR M : BOOL; Start : TIME; END_VAR
    IF IN THEN
        Q := TRUE;
        ET := T#0s;
    ELSIF Q THEN
        IF M THEN Start := TIME(); END_IF;
        ET := MIN(TIME() - Start, PT);
        Q := ET < PT$OFF_DELAY;
    END_IF;
    M := IN;
END_FUNCTION_BLOCK

FUNCTION_BLOCK TP$SUFFIX
VAR_INPUT IN : BOOL; PT : TIME; END_VAR
VAR_OUTPUT Q : BOOL; ET : TIME; END_VAR
VAR M : BOOL; Start : TIME; END_VAR
    IF IN AND NOT M AND NOT Q AND NOT MEMORY_LOST() THEN
        Q := TRUE;
        Start := TIME();
    END_IF;
    IF Q THEN
        ET := MIN(TIME() - Start, PT);
        Q := ET < PT$PULSE;
    END_IF;
    IF NOT Q AND NOT IN THEN ET := T#0s; END_IF;
    M := IN;
END_FUNCTION_BLOCK
