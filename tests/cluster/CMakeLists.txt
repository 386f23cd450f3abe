# Tests that start real processes.
function(toruscast_cluster_test name)
  add_test(NAME ${name} COMMAND ${metered} python3 -B ${ARGN} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES LABELS cluster TIMEOUT 300)
  # The lab's runs are under load, and judge how late messages are.
  if(NOT name MATCHES "^cluster/")
    set_tests_properties(${name} PROPERTIES PROCESSORS 4)
  endif()
endfunction()

# The test cluster/NAME or cluster/NAME/GROUP runs test_NAME.py with the rest of the arguments.
# It exits 77 where the machine lacks what it needs, and says what.
function(toruscast_python_test name)
  string(REGEX MATCH "^[^/]+" stem ${name})
  toruscast_cluster_test(cluster/${name} test_${stem}.py -v ${ARGN})
  set_tests_properties(cluster/${name} PROPERTIES SKIP_RETURN_CODE 77
                       ENVIRONMENT TORUSCAST_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  set(registered_files ${registered_files} test_${stem}.py PARENT_SCOPE)
endfunction()

file(GLOB scenarios CONFIGURE_DEPENDS ../scenarios/*.toml)
foreach(scenario ${scenarios})
  get_filename_component(name ${scenario} NAME_WE)
  toruscast_cluster_test(scenario/${name} run_scenario.py $<TARGET_FILE:toruscast-lab> ${scenario})
  set_tests_properties(scenario/${name} PROPERTIES SKIP_RETURN_CODE 77)
endforeach()

toruscast_cluster_test(lab-commands lab_test.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
toruscast_cluster_test(lab-fleet fleet_test.py $<TARGET_FILE:toruscast-lab> -v)

add_library(slow_disk MODULE slow_disk.cc)
foreach(group Time Cpu)
  toruscast_cluster_test(lab-stages/${group} stages_test.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
                         $<TARGET_FILE:slow_disk> ${group})
  set_tests_properties(lab-stages/${group} PROPERTIES SKIP_RETURN_CODE 77)
endforeach()

# Beside the programs, where this folder's tests and the independent check look for it.
add_library(faulty_disk MODULE faulty_disk.cc)
set_target_properties(faulty_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

add_library(lagging MODULE lagging.cc)
set_target_properties(lagging PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

add_library(jumping_clock MODULE jumping_clock.cc)
set_target_properties(jumping_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

add_library(sleeping_host MODULE sleeping_host.cc)
set_target_properties(sleeping_host PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

add_library(old_kernel MODULE old_kernel.cc)
set_target_properties(old_kernel PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
foreach(program approval_client polling_subscriber timing_out_subscriber
                resuming_subscriber keys_client large_value_client reconnecting_client rollout_client
                scripted_client sharing_client standby_client)
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} PRIVATE toruscast_client)
endforeach()

# A daemon of a release with another tree rule. Its own topology_validator.cc takes the place
# of the library's.
set(rule ${PROJECT_SOURCE_DIR}/src/torus/trees.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${rule})
file(READ ${rule} header)
string(REPLACE "kTreeRuleVersion = " "kTreeRuleVersion = 1 + " header "${header}")
file(CONFIGURE OUTPUT other-rule/torus/trees.h CONTENT "${header}")
add_executable(toruscastd-other-rule ../../src/daemon/main.cc ../../src/net/topology_validator.cc)
target_include_directories(toruscastd-other-rule BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/other-rule)
target_link_libraries(toruscastd-other-rule PRIVATE toruscast_daemon)
set_target_properties(toruscastd-other-rule PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

# The programs of an imaginary next release, which has one more level. Their own release.cc takes
# the place of the library's.
add_executable(toruscastd-next next_release/daemon.cc next_release/release.cc)
target_link_libraries(toruscastd-next PRIVATE toruscast_daemon)
target_link_options(toruscastd-next PRIVATE LINKER:--wrap=_ZN9toruscast6Router3addERNS_7ServiceENS0_5OrderE)
add_executable(toruscast-next $<TARGET_OBJECTS:toruscast> next_release/release.cc)
target_link_libraries(toruscast-next PRIVATE toruscast_cli)

add_library(sync_snapshots MODULE sync_snapshots.cc)
set_target_properties(sync_snapshots PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

# These files take too long for one test, so each of their groups is one.
foreach(group Restart PowerCutBesideTwoDeadNeighbours RestartedNeighbour RestoredRack RestoredBlock
              RestoredPastRetentionOnASmallTorus RestoredPastRetention RestoredPastRetentionAndSkipping
              ReplacedController DeadController)
  toruscast_python_test(consensus/${group} ${group})
endforeach()
foreach(group Orders TopicChanges Retirements)
  toruscast_python_test(apply/${group} ${group})
endforeach()
foreach(group Cpp Python Daemon)
  toruscast_python_test(resending/${group} ${group})
endforeach()
foreach(group Cpp Python)
  toruscast_python_test(own_answers/${group} ${group})
endforeach()
foreach(group Daemon Timeouts CppTopics PythonTopics CppCutOff PythonCutOff
              CppThreeControllers PythonThreeControllers)
  toruscast_python_test(refusals/${group} ${group})
endforeach()
foreach(group Renumbering AfterTheEnd Mishaps)
  toruscast_python_test(renumbering/${group} ${group})
endforeach()
foreach(group Subscribers Publishers SharedMemory Monitors Getters Connections)
  toruscast_python_test(crowds/${group} ${group})
endforeach()
foreach(group Revocation.test_what_it_planted Revocation.test_an_attacker Revocation.test_the_sentinels
              Revocation.test_one_that_has_jammed Command LostNodeKey StolenNodeKey AfterAnEnd PastTheFence)
  toruscast_python_test(revocation/${group} -k ${group})
endforeach()
foreach(group Stages Rivals Deaths Alone History Liars)
  toruscast_python_test(rollout/${group} ${group})
endforeach()
foreach(group State Rejoin Hostile Controller Block Rack LaterController)
  toruscast_python_test(state/${group} ${group}Test)
endforeach()
foreach(group Push Returning Lacking)
  toruscast_python_test(manifest/${group} ${group})
endforeach()
foreach(group Commands HalfWay Disks)
  toruscast_python_test(large_values/${group} ${group})
endforeach()

foreach(group Commands Apply Faults)
  toruscast_python_test(keys/${group} ${group})
endforeach()
foreach(group Commands Apply DroppedOwner Faults)
  toruscast_python_test(standby/${group} ${group})
endforeach()
foreach(group RevokedOwner RevokedOwnerWithALaterGoodSeq RevokedStandby
              TakeoverFromARevokedOwner ValueAfterTheGoodSeq LeftOutKey)
  toruscast_python_test(deletions_after_a_fence/${group} ${group})
endforeach()

foreach(group TrimmedUnsettled Settled WithoutItsFile AbsentController ShortOutage)
  toruscast_python_test(trimmed_unsettled/${group} ${group})
  toruscast_python_test(trimmed_unsettled/${group}AtLevel3 ${group}AtLevel3)
endforeach()
toruscast_python_test(trimmed_unsettled/Renumbered Renumbered)

foreach(group AtADroppedLevel RiseInAStop AtLevelThree)
  toruscast_python_test(samples/${group} ${group})
endforeach()

foreach(group OneFullDisk AtRandom)
  toruscast_python_test(full_disk/${group} ${group})
endforeach()

toruscast_python_test(origins)

foreach(group Commands Readers Takeovers)
  toruscast_python_test(approvals/${group} ${group})
endforeach()

foreach(group Roll Rise Batches)
  toruscast_python_test(levels/${group} ${group})
endforeach()

foreach(group PendingOrders TrimmedJobs Reboots Seeding)
  toruscast_python_test(waits_across_restarts/${group} ${group})
endforeach()

# Every other test_NAME.py is the test cluster/NAME.
file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} test_*.py)
list(REMOVE_ITEM files ${registered_files})
foreach(file ${files})
  string(REGEX REPLACE "^test_(.*)[.]py$" "\\1" name ${file})
  toruscast_python_test(${name})
endforeach()

if(TORUSCAST_SANITIZE OR TORUSCAST_FUZZ)
  set_tests_properties(cluster/package cluster/systemd PROPERTIES DISABLED ON)
endif()

toruscast_schedule_tests()
