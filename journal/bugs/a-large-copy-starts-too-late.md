# A large copy starts too late

**Showed.** With 200,000 saved points among two million, output came back 1.8 to 2.3 s after the holder died, if a standby was restarting.

**Cause.** A starting copy is silent for one lease. That began only when its points had been loaded.

**Fix.** The drive thread starts as soon as the data directory is locked, which proves that the last life is over. The points are loaded meanwhile. Four takeovers then took 1.52 to 1.72 s on a busy machine, and four more 1.70 to 1.94 s with its load at three times its cores. About 0.3 s still passes before the silence, half of it in parsing the file.
It is a speed, so no test asserts it.
