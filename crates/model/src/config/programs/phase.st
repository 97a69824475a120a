// What every phase can use without declaring it.

TYPE
    PhaseState : (Idle := 0, Starting := 1, Running := 2, Held := 4, Restarting := 5, Stopped := 7, Aborted := 9, Complete := 10);

    PROMPT : STRUCT
        Text : STRING[120];
        Low : LREAL := 0.0;
        High : LREAL := 1.0;
        Ask : BOOL;         // the question stands for as long as each scan sets this
        Answered : BOOL;    // for one scan
        Value : REAL;
    END_STRUCT;
END_TYPE

VAR_GLOBAL
    State : PhaseState;
    Done : BOOL;            // before each scan: FALSE while Running, and otherwise TRUE
    Failed : BOOL;          // holds the batch
    Report : BOOL;          // enters the outputs in the record
END_VAR
