# Making a wide cluster's cost follow its load

Area: speed. Kind: decision. State: current.
