TYPE Stuff : (Nothing, Acid, Base); END_TYPE
PROGRAM Mix
VAR_EXTERNAL ACIDV, BASEV : BOOL; END_VAR
VAR_INPUT Feed : Stuff; END_VAR
    ACIDV := Feed = Acid;
    BASEV := Feed = Base;
END_PROGRAM
