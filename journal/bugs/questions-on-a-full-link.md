# A node that lacked state went on queueing questions on a full link

**How it showed.** "n11 goes on sending to a full link", in seed 200172 of a simulator that was changed to give every seed a short retention.

**Found by** the simulator.

**Cause.** A question for rows does not wait for room, since a busy link may seldom have any. One that got no answer was asked again every 3 s, so the queue grew for as long as the link stayed up and full.

**Fix.** After a question that found no room, the next waits for the answer or for room.

**Cost.** One flag for each link.

**Test.** `Courier.QueuesOnlyOneQuestionOnAFullLink`.
