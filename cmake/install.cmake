# What `cmake --install` installs. The Debian package adds the manual.
include(CMakePackageConfigHelpers)

install(TARGETS toruscastd toruscast DESTINATION bin)
install(FILES packaging/man/toruscast.1 DESTINATION share/man/man1)
install(FILES packaging/man/toruscastd.8 DESTINATION share/man/man8)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY python/toruscast DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)

# find_package(toruscast) gives toruscast::client.
set_target_properties(toruscast_client PROPERTIES EXPORT_NAME client POSITION_INDEPENDENT_CODE ON)
target_compile_features(toruscast_client INTERFACE cxx_std_17)
install(TARGETS toruscast_client EXPORT toruscast DESTINATION lib INCLUDES DESTINATION include)
install(DIRECTORY include/toruscast DESTINATION include)
install(EXPORT toruscast NAMESPACE toruscast:: FILE toruscast-targets.cmake DESTINATION lib/cmake/toruscast)
write_basic_package_version_file(toruscast-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/toruscast-config.cmake ${PROJECT_BINARY_DIR}/toruscast-config-version.cmake
        DESTINATION lib/cmake/toruscast)
