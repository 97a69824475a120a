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

(* It takes its input to have been on before the first scan. *)
FUNCTION_BLOCK F_TRIG_OF_OPENPLC
VAR_INPUT CLK : BOOL; END_VAR
VAR_OUTPUT Q : BOOL; END_VAR
VAR M : BOOL := TRUE; END_VAR
    Q := M AND NOT CLK AND NOT MEMORY_LOST();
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

(* Sunday is 0. *)
FUNCTION DAY_OF_WEEK : INT
VAR_INPUT IN : DATE; END_VAR
    DAY_OF_WEEK := (TO_UDINT(IN) / 86400 + 4) MOD 7;
END_FUNCTION
