# What `cmake --install` installs, and the Debian package of the same files.

function(tercet_unit name description arguments unit_extra service_extra)
  configure_file(tercet.service.in tercet-${name}@.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tercet-${name}@.service DESTINATION lib/systemd/system)
endfunction()

set(addresses "every address of IPv4 and IPv6")
set(server "--listen [::]:%i --config /etc/tercet/tercet.toml")
foreach(role write merge backup)
  set(data /var/lib/tercet/${role}-%i)
  tercet_unit(${role} "${role} node" "node --role ${role} --name %H-${role}-%i --data ${data} ${server}"
              "After=time-sync.target\nRequiresMountsFor=${data}" "StateDirectory=tercet/${role}-%i\nStateDirectoryMode=0700")
endforeach()
tercet_unit(control controller "control --data /var/lib/tercet/control-%i ${server}" "After=time-sync.target\nAfter=etcd.service"
            "StateDirectory=tercet/control-%i\nStateDirectoryMode=0700")
tercet_unit(feed "change feed" "feed --listen [::]:%i --config /etc/tercet/feed.toml" "StartLimitIntervalSec=0" "")

# A reload starts a new process, which takes the clients over and writes its pid for systemd to follow.
# Its folder in /run is for a Unix socket. It outlasts a restart, since containers may have it mounted.
set(addresses 127.0.0.1)
set(gateway "gateway --data /var/lib/tercet/gateway-%i --listen 127.0.0.1:%i --config /etc/tercet/gateway.toml")
tercet_unit(gateway gateway "${gateway}" "StartLimitIntervalSec=0"
            "ExecReload=tercet ${gateway} --background\nPIDFile=/var/lib/tercet/gateway-%i/pid\nRestartSec=500ms
StateDirectory=tercet/gateway-%i\nStateDirectoryMode=0700
RuntimeDirectory=tercet/gateway-%i\nRuntimeDirectoryPreserve=yes")

install(FILES tercet-nodes.target DESTINATION lib/systemd/system)
install(PROGRAMS generator.sh DESTINATION lib/systemd/system-generators RENAME tercet-generator)

install(TARGETS tercet)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME tercet.conf)
install(FILES tercet.toml gateway.toml feed.toml alerts.yml dashboard.json outage_dashboard.py
        DESTINATION share/tercet)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/images DESTINATION share/doc/tercet)
install(CODE "set(docs [[${PROJECT_SOURCE_DIR}/docs]])\nset(staging [[${CMAKE_CURRENT_BINARY_DIR}/docs]])")
install(SCRIPT install_pages.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Tercet maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "key-value store whose roles each scale alone")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "One LSM tree, split into write nodes, merge nodes and backups on separate\nmachines. It speaks Redis Cluster's protocol.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
# Only suggested, as etcd's package starts a server on every machine that gets it.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, etcd-client, openssl, redis-tools")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
