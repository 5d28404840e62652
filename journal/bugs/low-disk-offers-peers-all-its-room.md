# A ledger that was short of disk still offered its peers all its room

An independent tester, a model, found that peers' calls filled a disk past its reserve. One cause was that the room which a ledger states went by its inboxes alone.

Under rules 6 a block whose proposer is short of disk offers the least room, so honest peers keep their backlogs. That slows their calls, and does not stop them. See the story "room on a low disk" in `broker/golden`.
