"""Makes the same record on several machines, to which somebody else does the harm."""
