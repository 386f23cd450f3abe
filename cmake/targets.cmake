# The library `target`, from every source in `folder` but main.cc, linked with the rest of the
# arguments.
function(toruscast_library target folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(${target} STATIC ${sources})
  target_include_directories(${target} PUBLIC
    "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src;${PROJECT_SOURCE_DIR}/include>")
  target_link_libraries(${target} PUBLIC ${ARGN})
endfunction()

function(toruscast_folder name)
  toruscast_library(toruscast_${name} ${PROJECT_SOURCE_DIR}/src/${name} ${ARGN})
endfunction()

function(toruscast_program program folder)
  add_executable(${program} src/${folder}/main.cc)
  target_link_libraries(${program} PRIVATE toruscast_${folder})
endfunction()
