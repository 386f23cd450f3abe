# lab/NAME becomes toruscast_lab_NAME. Its headers are included as "lab/NAME/...".
function(toruscast_lab_folder name)
  toruscast_library(toruscast_lab_${name} ${CMAKE_CURRENT_SOURCE_DIR}/${name} ${ARGN})
  target_include_directories(toruscast_lab_${name} INTERFACE ${PROJECT_SOURCE_DIR})
endfunction()
include_directories(${PROJECT_SOURCE_DIR})

# The simulator and the rogue nodes.
toruscast_lab_folder(disk     toruscast_log toruscast_blobs)
toruscast_lab_folder(rogue    toruscast_daemon)
toruscast_lab_folder(sim      toruscast_lab_disk toruscast_lab_rogue)
toruscast_lab_folder(appliers toruscast_lab_sim toruscast_apply)

# Real clusters. Each folder depends only on those above it.
toruscast_lab_folder(host     toruscast_base Threads::Threads)
toruscast_lab_folder(scenario toruscast_lab_host toruscast_log toruscast_broadcast)
toruscast_lab_folder(cluster  toruscast_lab_scenario toruscast_site toruscast_client nlohmann_json::nlohmann_json)
toruscast_lab_folder(faults   toruscast_lab_cluster)
toruscast_lab_folder(load     toruscast_lab_cluster)
toruscast_lab_folder(check    toruscast_lab_faults toruscast_lab_load)
toruscast_lab_folder(stages   toruscast_lab_check)
toruscast_lab_folder(readers  toruscast_lab_check)
toruscast_lab_folder(run      toruscast_lab_stages toruscast_lab_readers)
toruscast_lab_folder(fleet    toruscast_lab_run toruscast_daemon)

# A model of tail stalls, checked against the simulator.
toruscast_lab_folder(stalls   toruscast_lab_sim toruscast_rollcall)

toruscast_lab_folder(cli      toruscast_lab_fleet toruscast_lab_stalls toruscast_lab_appliers)
add_executable(toruscast-lab cli/main.cc)
target_link_libraries(toruscast-lab PRIVATE toruscast_lab_cli)
# The model of stalls and the real clusters each have an Outage.
set_property(SOURCE cli/stalls.cc PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
