# The library `target`, from every source in `folder` but main.cc, linked with the rest of the
# arguments.
function(toruscast_library target folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  set(scope PUBLIC)
  if(sources)
    add_library(${target} STATIC ${sources})
  else()
    add_library(${target} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${target} ${scope}
    "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src;${PROJECT_SOURCE_DIR}/include>")
  target_link_libraries(${target} ${scope} ${ARGN})
endfunction()

function(toruscast_folder name)
  toruscast_library(toruscast_${name} ${PROJECT_SOURCE_DIR}/src/${name} ${ARGN})
endfunction()

function(toruscast_program program folder)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${folder}/main.cc)
    add_executable(${program} src/${folder}/main.cc)
    target_link_libraries(${program} PRIVATE toruscast_${folder})
  endif()
endfunction()
