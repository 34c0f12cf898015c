# The cell's remedies, and where there is room
