cmake_minimum_required(VERSION 3.25)
if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  # g++ 12 destroys temporaries twice inside co_await.
  set(CMAKE_CXX_COMPILER clang++-19)
endif()
project(millpond VERSION 0.9.0 LANGUAGES CXX)

option(MILLPOND_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
option(MILLPOND_SANITIZE_THREADS "Build with ThreadSanitizer" OFF)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG -gline-tables-only -fno-omit-frame-pointer")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers)
# The stable algorithms of libstdc++ 12 call a function that it deprecates itself.
add_compile_options(-Wno-deprecated-declarations)
add_link_options(-fuse-ld=lld-19)
if(MILLPOND_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all)
  add_link_options(-fsanitize=address,undefined)
elseif(MILLPOND_SANITIZE_THREADS)
  add_compile_options(-O1 -fsanitize=thread)
  add_link_options(-fsanitize=thread)
endif()
if(MILLPOND_SANITIZE OR MILLPOND_SANITIZE_THREADS)
  # Most of a file's cost is its headers, so this build and clang-tidy take files 24 at a time.
  # The files of a folder must therefore not share a name, even in unnamed namespaces.
  set(CMAKE_UNITY_BUILD ON)
  set(CMAKE_UNITY_BUILD_BATCH_SIZE 24)
  # Precompiled headers would save little then, and this build shows that the code needs none.
  set(CMAKE_DISABLE_PRECOMPILE_HEADERS ON)
endif()

include(cmake/dependencies.cmake)
include(cmake/precompiled.cmake)
include(cmake/library.cmake)

enable_testing()
foreach(role runtime protocol storage host node manager tools)
  millpond_add_folders(src/${role})
endforeach()
millpond_add_folders(tests)
millpond_add_folders(bench)
add_subdirectory(platforms)
add_subdirectory(packaging)
