# What `cmake --install` and the Debian package hold.
include(CMakePackageConfigHelpers)

install(TARGETS toruscastd toruscast DESTINATION bin)
install(FILES packaging/man/toruscast.1 DESTINATION share/man/man1)
install(FILES packaging/man/toruscastd.8 DESTINATION share/man/man8)
install(DIRECTORY docs/ examples packaging/prometheus DESTINATION share/doc/toruscast
        USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
install(FILES LICENSE DESTINATION share/doc/toruscast RENAME copyright)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES python/toruscast.py DESTINATION lib/python3/dist-packages)

# find_package(toruscast) gives toruscast::client.
set_target_properties(toruscast_client PROPERTIES EXPORT_NAME client POSITION_INDEPENDENT_CODE ON)
target_compile_features(toruscast_client INTERFACE cxx_std_17)
install(TARGETS toruscast_client EXPORT toruscast DESTINATION lib INCLUDES DESTINATION include)
install(DIRECTORY include/toruscast DESTINATION include)
install(EXPORT toruscast NAMESPACE toruscast:: FILE toruscast-targets.cmake DESTINATION lib/cmake/toruscast)
write_basic_package_version_file(toruscast-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/toruscast-config.cmake ${PROJECT_BINARY_DIR}/toruscast-config-version.cmake
        DESTINATION lib/cmake/toruscast)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The toruscast authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "durable broadcast for a torus, which outvotes faulty nodes")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The daemon, the toruscast command, and client libraries for C++ and Python.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA packaging/debian/*)
include(CPack)
