"""Makes batches on paired lines under faults, and judges them, with programs, forces, records and revisions."""
