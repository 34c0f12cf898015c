# Load follows the machines

**The problem.** Three hosts with 600 long matches got three more. A minute later those held nothing, yet `cell_busy_ratio` had halved, from 0.14 to 0.07.
A host that came back blank after its replacement stayed empty, while the other host of its zone held all 600. Only new matches evened that out.
