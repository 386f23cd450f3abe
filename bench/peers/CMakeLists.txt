find_package(MPI REQUIRED COMPONENTS CXX)
find_program(REDIS_SERVER redis-server REQUIRED)
pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET hiredis)

add_executable(toruscast-peer main.cc peer.cc redis.cc mpi.cc)
target_link_libraries(toruscast-peer PRIVATE toruscast_lab_cli PkgConfig::hiredis)
target_compile_definitions(toruscast-peer PRIVATE
  REDIS_SERVER="${REDIS_SERVER}" MPIEXEC="${MPIEXEC_EXECUTABLE}")

add_executable(toruscast-peer-rank mpi_rank.cc)
target_link_libraries(toruscast-peer-rank PRIVATE toruscast_lab_run MPI::MPI_CXX)
target_compile_definitions(toruscast-peer-rank PRIVATE OMPI_SKIP_MPICXX)
