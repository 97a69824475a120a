// What every phase can use without declaring it.

TYPE
    PhaseState : (Idle, Starting, Running, Holding, Held, Restarting, Stopping, Stopped, Aborting, Aborted, Complete);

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
