// Phases for any vessel. Copy this file beside your line's, and `bind` each phase's externals to your tags.
// They go by a reading, and not by the time for which a valve is open, so list each with `clock = []`.
// Weights are in the scale's own unit.

// Wide open at first, and ever less over the last `Dribble`. With a `Dribble` of 0 it suits an on/off valve.
FUNCTION Opening : REAL
VAR_INPUT Left, Dribble : REAL; END_VAR
    Opening := 100.0;
    IF Left < Dribble THEN Opening := LIMIT(10.0, 100.0 * Left / Dribble, 100.0); END_IF;
END_FUNCTION

// Notices when an amount has not grown by `Least` for `Patience`. That says so once, and then has patience again.
FUNCTION_BLOCK Headway
VAR_INPUT Amount, Least : REAL; Patience : TIME; END_VAR
VAR_OUTPUT HasStalled : BOOL; Most : REAL; END_VAR
VAR Still : TIME; END_VAR
    Still := Still + CYCLE_TIME();
    IF Amount > Most + Least THEN Most := Amount; Still := T#0s; END_IF;
    HasStalled := Still >= Patience;
    IF HasStalled THEN Still := T#0s; END_IF;
END_FUNCTION_BLOCK

// Charges `Amount` into a vessel that stands on a scale. It shuts the valve `Preact` early, for what is still in flight,
// lets the scale settle, and tops up a charge that is short. It asks about one that is over.
// It holds the batch if the vessel has over `Expected` in it beforehand, or if the weight does not rise, or falls.
PROGRAM DoseByWeight
VAR_EXTERNAL Scale, Valve : REAL; END_VAR
VAR_INPUT
    Amount, Expected, Preact, Dribble, Tolerance : REAL;
    Settle : TIME := T#2s;
    Patience : TIME := T#30s;
END_VAR
VAR_OUTPUT Tare, Charged : REAL; Occupied, Stalled, Fell : BOOL; END_VAR
VAR
    InFlight, Left : REAL;
    IsShut : BOOL;
    Settled : TON;
    Progress : Headway;
    Excess : PROMPT := (Text := 'Too much has gone in. Answer 1 to go on with it, or 0 to hold the batch.', Low := 0, High := 1);
END_VAR
    // What an aborted batch has left would pass for a tare.
    IF State = Starting OR State = Restarting AND Occupied THEN
        Tare := Scale;
        Occupied := Tare > Expected;
        Report := State = Restarting;
        InFlight := Preact;
        IsShut := Amount <= Tolerance;
    END_IF;
    Charged := Scale - Tare;
    Left := Amount - Charged;
    IF State = Running THEN
        IsShut := IsShut OR Left <= InFlight;
        Settled(IsShut, Settle);
        Stalled := FALSE;
        IF NOT IsShut THEN
            Progress(Charged, Tolerance, Patience);
            Stalled := Progress.HasStalled;
        END_IF;
        // A scale that has been zeroed would have the whole charge given again.
        Fell := Charged < Progress.Most - 0.1 * Amount - Tolerance;
        Failed := Occupied OR Stalled OR Fell;
        IF Failed THEN
            RETURN;
        ELSIF NOT IsShut THEN
            Valve := Opening(Left, Dribble);
        ELSIF NOT Settled.Q THEN
            RETURN;
        ELSIF Left > Tolerance THEN
            InFlight := MIN(InFlight, Left / 2.0);
            IsShut := FALSE;
        ELSIF Left >= -Tolerance THEN
            Done := TRUE;
        ELSE
            Excess.Ask := NOT Excess.Answered;
            Done := Excess.Answered AND Excess.Value = 1.0;
            Failed := Excess.Answered AND NOT Done;
        END_IF;
    END_IF;
END_PROGRAM

// Moves a loop's setpoint from the present temperature to `Target`, by `Rate` a minute, or at once if that is 0.
// Then it waits until the temperature has been within `Band` of that for `Soak` in all. After a hold it ramps again.
PROGRAM RampAndSoak
VAR_EXTERNAL Temperature, Setpoint : REAL; END_VAR
VAR_INPUT Target, Rate : REAL; Soak : TIME; Band : REAL := 2.0; END_VAR
VAR_OUTPUT Reached : REAL; Soaked : TIME; END_VAR
VAR Aim, Stride, Given : LREAL; END_VAR
    Reached := Temperature;
    CASE State OF
        Starting, Restarting:
            Aim := Temperature;
            Given := Aim;
        Running:
            Stride := Rate * TO_LREAL(CYCLE_TIME()) / 60000.0;
            IF Rate > 0.0 THEN Aim := LIMIT(Aim - Stride, Target, Aim + Stride); ELSE Aim := Target; END_IF;
            // Each new setpoint is saved, so it moves in tenths.
            IF ABS(Aim - Given) >= 0.1 OR Aim = Target THEN Given := Aim; END_IF;
            Setpoint := TO_REAL(Given);
            IF Aim = Target AND ABS(Temperature - Target) <= Band THEN
                Soaked := Soaked + CYCLE_TIME();
                Done := Soaked >= Soak;
            END_IF;
    END_CASE;
END_PROGRAM

// Pumps all but a `Heel` from one vessel into another, and asks if more than `Tolerance` is unaccounted for.
// It holds the batch if the other has over `Expected` in it beforehand, if that reaches its `Capacity`, if the pump stops or nothing flows,
// or if a tenth of the whole has gone missing.
PROGRAM Transfer
VAR_EXTERNAL Source, Destination, Outlet : REAL; Inlet, Pump : BOOL; END_VAR
VAR_INPUT
    Heel, Dribble, Expected, Capacity, Tolerance : REAL;
    Settle : TIME := T#2s;
END_VAR
VAR_OUTPUT Sent, Received : REAL; Occupied, Full, Stalled, Leaking : BOOL; END_VAR
VAR CONSTANT Patience : TIME := T#30s; END_VAR
VAR
    SourceTare, DestinationTare, Accepted : REAL;
    HasBegun, IsPumping, IsEmpty : BOOL;
    Settled : TON;
    Progress : Headway;
    Loss : PROMPT := (Text := 'The two scales disagree. Look for a leak, and answer 1 to go on, or 0 to hold the batch.', Low := 0, High := 1);
END_VAR
    // It begins in `Starting` if it can, so that its tares are saved before anything flows.
    IF NOT HasBegun THEN
        SourceTare := Source;
        DestinationTare := Destination;
        Occupied := Destination > Expected;
        HasBegun := NOT Occupied AND State <> Held;
    END_IF;
    Sent := SourceTare - Source;
    Received := Destination - DestinationTare;
    IF State = Running THEN
        IsEmpty := IsEmpty OR HasBegun AND Source <= Heel;
        Settled(IsEmpty, Settle);
        Full := Destination >= Capacity AND NOT IsEmpty;
        Stalled := FALSE;
        IF NOT IsEmpty THEN
            Progress(Sent, Tolerance, Patience);
            // A trip takes the pump's command back.
            Stalled := Progress.HasStalled OR IsPumping AND NOT Pump;
        END_IF;
        // Whoever resumes it has accepted what is missing so far.
        Leaking := NOT IsEmpty AND Sent - Received - Accepted > 0.1 * SourceTare + Tolerance;
        IF Leaking THEN Accepted := Sent - Received; END_IF;
        Failed := Occupied OR Full OR Stalled OR Leaking;
        IsPumping := NOT (Failed OR IsEmpty);
        Pump := IsPumping;
        Inlet := IsPumping;
        IF IsPumping THEN Outlet := Opening(Source - Heel, Dribble); END_IF;
        IF Settled.Q THEN
            Done := ABS(Sent - Received) <= Tolerance OR Loss.Answered AND Loss.Value = 1.0;
            Loss.Ask := NOT (Done OR Loss.Answered);
            Failed := Loss.Answered AND NOT Done;
        END_IF;
    END_IF;
END_PROGRAM
