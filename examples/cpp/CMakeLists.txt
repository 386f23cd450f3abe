cmake_minimum_required(VERSION 3.20)
project(hello CXX)
set(CMAKE_CXX_STANDARD 20)

find_package(toruscast 0.1 REQUIRED)
add_executable(hello hello.cc)
target_link_libraries(hello PRIVATE toruscast::client)
