# After a renumbering, a controller called its publish ids lost while its former neighbours had them

**How it showed.** A renumbering gave a controller six new neighbours, and its disk failed while the cluster was stopped. It stayed `recovering`, and it and the runbook said to run `forget-ids`. After that, a retry was sent a second time.

**Found by** an independent tester.

**Cause.** Only a controller and its neighbours keep the ids, and new neighbours get them from the controller once they are linked to it. So the steps of a renumbering left them on one disk.

**Fix.** The steps now give two new neighbours the data folder of a former one. The controller then gets its ids back by itself. For a cluster that has left that step out, `status`, the help of `forget-ids` and the runbook name the former neighbours.
We did not have the ids fetched from nodes that are no neighbours, which would take a new protocol.

**Cost.** Two more copies of a folder, for each controller that keeps fewer than two neighbours.

**Test.** `test_new_neighbours_with_a_former_ones_folder_give_a_wiped_controller_its_publish_ids` follows the new step, which needs no new code. `test_a_controller_does_not_call_its_publish_ids_lost_while_former_neighbours_have_them` leaves it out. Both are in `tests/cluster/test_renumbering.py`.
