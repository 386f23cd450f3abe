# A publisher stayed with a controller that could not serve it

**How it showed.** With a healthy controller in its list, a `ReconnectingPublisher` stayed with one that was cut off together with its neighbours, and got only *unknown*.
After one fail-over it never went back to the owner of its tables, which were then refused for good. In Python, calls with a timeout of 2 s or less never left a controller that hung.

**Found by** models that had not written the code. Two of the cases came from public reports on other systems' clients.

**Cause.** The publisher moved only when a try failed. An unsettled order and a refusal were both final answers. In Python the hung controller used up the call's time, the next one got none, and that second failure turned the publisher back.

**Fix.** Both libraries already ask their controller for its status ten times a second while they send, and once a second while they wait. They now take two more facts from it, so nothing in the protocol changes and older daemons are covered too.

- If the controller hears no quorum, the publisher asks the others, and moves if one of them does. Without a quorum anywhere it stays, and orders go on.
- If a refused message's topic belongs to another controller, the publisher looks for the owner for 5 s, and once for each topic and outage. Other refusals stay final. Trying every refusal elsewhere would let a failed condition, or an id that was used for other content, pass on the next controller.

A first version moved the whole publisher to the owner, and tried each controller once. A model that had not written it showed that a job's cancellation then overtook the job with no fault, that pipelined orders came twice, and that most take-overs and any restart of the owner gave a refusal.
A second version kept one home controller, which still moved the orders when a table went on to a third. So each topic now stays with the controller that it last went through, until that fails or refuses the topic. The publisher takes every answer of one controller before it turns to another. For a topic with standbys it asks for the status again after a refusal.
A refused message is not sent again if a later one of its topic has got through, since it would replace that.

In Python, a controller that had only the rest of a call's time is not left for that timeout.

**Cost.** While its controller has no quorum, a publisher loses up to 0.5 s in every 3 s for each other controller that hangs. When an owner dies, its next table holds later messages up for 5 s. Each fail-over sends the unanswered orders again, and subscribers then see those twice.

**Test.** `CutOff`, `Topics` and `Timeouts` in `tests/cluster/test_refusals.py`. All fail on 0.4.0.
