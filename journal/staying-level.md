# A slow validator, and the calls that waited for it

At full size a few hosts always have 30 to 50% of their time stolen, and a hub's node there takes up to six times as long over a block. A quorum does not need that node. Yet [calls waited for it](bugs/slow-node-keeps-its-relays.md), and [it stayed behind](bugs/slow-validator-stays-behind.md) once it had fallen behind.

`experiments/members/steal.py` shows both on one machine. It holds a node to one core, and stops it for a share of the time in slices of random length.
