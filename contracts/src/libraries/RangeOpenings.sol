// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { ICertdaVerifier } from "../ICertdaVerifier.sol";
import { Blake3 } from "./Blake3.sol";
import { Borsh } from "./Borsh.sol";

/// @notice Verifies the openings of docs/range-proofs.md. An opening also verifies for an invalid
/// encoding, whose bytes no reader can get.
library RangeOpenings {
    using Borsh for bytes;

    /// The state of the depth-first traversal. Every offset is below 2^33, so no sum overflows.
    struct Traversal {
        uint256 fragmentLength;
        /// `fragmentLength` with the zero extension.
        uint256 paddedLength;
        /// The range, and the part of the blob in `data`, as offsets in the blob.
        uint256 rangeStart;
        uint256 rangeEnd;
        uint256 dataStart;
        uint256 dataEnd;
        /// Calldata addresses.
        uint256 dataAddress;
        uint256 siblingAddress;
        uint256 siblingsEndAddress;
        /// The current fragment's offset in the blob, and its BLAKE3 key.
        uint256 fragmentStart;
        bytes32 leafKey;
    }

    uint256 private constant HEADER_BYTES = 72;
    uint256 private constant MAX_SIBLING_COUNT = 1024;
    uint256 private constant MAX_RANGE_BYTES = 1 << 20;
    /// Above the largest blob of any network.
    uint256 private constant MAX_BLOB_BYTES = 1 << 31;
    bytes32 private constant LEAF_KEY_PREFIX = "certda/merkle-tree/leaf/index=";
    bytes32 private constant NODE_KEY = "certda/merkle-tree/internal-node";

    function verifyOpening(
        uint256 validatorCount,
        bytes32 blobId,
        bytes calldata opening
    ) internal pure returns (uint256 offset, bytes calldata data) {
        unchecked {
            Traversal memory traversal;
            data = readLists(traversal, opening);
            uint256 dataFragmentCount = validatorCount - 2 * ((validatorCount - 1) / 3);
            require(
                computeBlobId(validatorCount, dataFragmentCount, opening[:HEADER_BYTES]) == blobId,
                ICertdaVerifier.WrongBlobId()
            );
            locateRange(traversal, opening, dataFragmentCount);
            require(
                data.length == traversal.dataEnd - traversal.dataStart,
                ICertdaVerifier.WrongDataLength()
            );
            require(
                hashLeaves(traversal, 0, 2 * Blake3.computeLeftWidth(validatorCount, 1)) ==
                    opening.readBytes(40, 32) &&
                    traversal.siblingAddress == traversal.siblingsEndAddress,
                ICertdaVerifier.WrongRoot()
            );
            offset = traversal.rangeStart;
            data = data[offset - traversal.dataStart:traversal.rangeEnd - traversal.dataStart];
        }
    }

    /// Finds the siblings and the data, which must end `opening`.
    function readLists(
        Traversal memory traversal,
        bytes calldata opening
    ) private pure returns (bytes calldata data) {
        unchecked {
            uint256 siblingCount = opening.readInteger(HEADER_BYTES + 16, 4);
            require(siblingCount <= MAX_SIBLING_COUNT, ICertdaVerifier.Malformed());
            uint256 siblingsEnd = HEADER_BYTES + 20 + 32 * siblingCount;
            data = opening.readSlice(siblingsEnd + 4, opening.readInteger(siblingsEnd, 4));
            require(siblingsEnd + 4 + data.length == opening.length, ICertdaVerifier.Malformed());
            uint256 openingAddress;
            assembly {
                openingAddress := opening.offset
            }
            traversal.siblingAddress = openingAddress + HEADER_BYTES + 20;
            traversal.siblingsEndAddress = openingAddress + siblingsEnd;
            traversal.dataAddress = openingAddress + siblingsEnd + 4;
        }
    }

    function computeBlobId(
        uint256 validatorCount,
        uint256 dataFragmentCount,
        bytes calldata header
    ) private pure returns (bytes32) {
        return
            Blake3.hashMessage(
                abi.encodePacked(
                    hex"11000000",
                    "certda/v1/blob-id",
                    hex"0100",
                    Borsh.encodeU16(validatorCount),
                    Borsh.encodeU16(dataFragmentCount),
                    header
                )
            );
    }

    function locateRange(
        Traversal memory traversal,
        bytes calldata opening,
        uint256 dataFragmentCount
    ) private pure {
        unchecked {
            uint256 size = opening.readInteger(32, 8);
            uint256 start = opening.readInteger(HEADER_BYTES, 8);
            uint256 end = start + opening.readInteger(HEADER_BYTES + 8, 8);
            require(
                start < end &&
                    end - start <= MAX_RANGE_BYTES &&
                    end <= size &&
                    size <= MAX_BLOB_BYTES,
                ICertdaVerifier.InvalidRange()
            );
            uint256 length = roundUp(size, 64 * dataFragmentCount) / dataFragmentCount;
            traversal.fragmentLength = length;
            traversal.paddedLength = length % 16384 > 4096 ? roundUp(length, 16384) : length;
            traversal.rangeStart = start;
            traversal.rangeEnd = end;
            traversal.dataStart = findChunkStart(start, length);
            uint256 chunkEnd = findChunkStart(end - 1, length) + Blake3.CHUNK_BYTES;
            traversal.dataEnd = min(min(chunkEnd, roundUp(end, length)), size);
        }
    }

    /// The Merkle node above the fragment indexes `start..end`.
    function hashLeaves(
        Traversal memory traversal,
        uint256 start,
        uint256 end
    ) private pure returns (bytes32) {
        unchecked {
            uint256 blobStart = start * traversal.fragmentLength;
            if (!overlapsRange(traversal, blobStart, end * traversal.fragmentLength)) {
                return takeSibling(traversal);
            }
            if (end - start == 1) {
                traversal.fragmentStart = blobStart;
                traversal.leafKey = LEAF_KEY_PREFIX | (bytes32(Borsh.encodeU16(start)) >> 240);
                return hashSpan(traversal, 0, traversal.paddedLength, Blake3.ROOT);
            }
            uint256 middle = (start + end) >> 1;
            bytes32 left = hashLeaves(traversal, start, middle);
            bytes32 right = hashLeaves(traversal, middle, end);
            uint256 flags = Blake3.CHUNK_START | Blake3.CHUNK_END | Blake3.ROOT;
            return Blake3.hashPair(NODE_KEY, left, right, flags);
        }
    }

    /// The BLAKE3 node above the bytes `start..end` of the current zero-extended fragment.
    function hashSpan(
        Traversal memory traversal,
        uint256 start,
        uint256 end,
        uint256 rootFlag
    ) private pure returns (bytes32) {
        unchecked {
            // A span in the zero extension has `blobStart >= blobEnd`, and overlaps nothing.
            uint256 blobStart = traversal.fragmentStart + start;
            uint256 blobEnd = traversal.fragmentStart + min(end, traversal.fragmentLength);
            if (blobStart >= blobEnd || !overlapsRange(traversal, blobStart, blobEnd)) {
                return takeSibling(traversal);
            }
            if (end - start <= Blake3.CHUNK_BYTES) {
                bytes memory chunk = copyChunk(traversal, blobStart, blobEnd, end - start);
                uint256 flags = Blake3.KEYED_HASH | rootFlag;
                return
                    Blake3.hashChunk(traversal.leafKey, chunk, start / Blake3.CHUNK_BYTES, flags);
            }
            uint256 middle = start + Blake3.computeLeftWidth(end - start, Blake3.CHUNK_BYTES);
            bytes32 left = hashSpan(traversal, start, middle, 0);
            bytes32 right = hashSpan(traversal, middle, end, 0);
            return Blake3.hashPair(traversal.leafKey, left, right, Blake3.PARENT | rootFlag);
        }
    }

    /// The blob's bytes `blobStart..blobEnd`, then zeros up to `length`.
    function copyChunk(
        Traversal memory traversal,
        uint256 blobStart,
        uint256 blobEnd,
        uint256 length
    ) private pure returns (bytes memory chunk) {
        unchecked {
            chunk = new bytes(length);
            uint256 source = traversal.dataAddress + blobStart - traversal.dataStart;
            uint256 byteCount = min(blobEnd, traversal.dataEnd) - blobStart;
            assembly {
                calldatacopy(add(chunk, 32), source, byteCount)
            }
        }
    }

    function takeSibling(Traversal memory traversal) private pure returns (bytes32 sibling) {
        uint256 source = traversal.siblingAddress;
        require(source < traversal.siblingsEndAddress, ICertdaVerifier.WrongRoot());
        assembly {
            sibling := calldataload(source)
        }
        unchecked {
            traversal.siblingAddress = source + 32;
        }
    }

    /// `blobStart..blobEnd` must not be empty.
    function overlapsRange(
        Traversal memory traversal,
        uint256 blobStart,
        uint256 blobEnd
    ) private pure returns (bool) {
        return blobStart < traversal.rangeEnd && traversal.rangeStart < blobEnd;
    }

    function findChunkStart(uint256 offset, uint256 fragmentLength) private pure returns (uint256) {
        return offset - ((offset % fragmentLength) % Blake3.CHUNK_BYTES);
    }

    function roundUp(uint256 value, uint256 multiple) private pure returns (uint256) {
        return ((value + multiple - 1) / multiple) * multiple;
    }

    function min(uint256 first, uint256 second) private pure returns (uint256) {
        return first < second ? first : second;
    }
}
