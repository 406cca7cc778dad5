# One plan and one budget for moves

Area: control. Kind: decision. State: current.
