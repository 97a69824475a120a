"""The outside check of gateways in pairs, on three machines and two networks, judged at the racks."""
